package gitrepo

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
)

// stream runs git, with produce writing its input while consume reads its output in another goroutine.
// produce may ignore the errors of its writes.
func (r *runner) stream(
	ctx context.Context, arguments []string, produce func(*bufio.Writer) error, consume func(*bufio.Reader) error,
) error {
	command := r.newProcess(ctx, arguments...)
	input, output, err := command.startWithPipes()
	if err != nil {
		return err
	}
	consumed := make(chan error)
	go func() {
		err := consume(bufio.NewReaderSize(output, pipeBufferSize))
		_, _ = io.Copy(io.Discard, output) // After an error, git must not block on its output.
		consumed <- err
	}()
	requests := bufio.NewWriterSize(input, pipeBufferSize)
	produceErr := produce(requests)
	writeErr := errors.Join(requests.Flush(), input.Close())
	consumeErr := <-consumed
	waitErr := command.wrapError(command.Wait())
	return cmp.Or(ctx.Err(), produceErr, consumeErr, waitErr, writeErr)
}

// querySizes returns the size of each blob that produce passes to add, in that order.
// One process responds while produce runs, so a size costs no round trip.
func (r *runner) querySizes(ctx context.Context, produce func(add func(objectID []byte)) error) ([]int64, error) {
	var sizes []int64
	err := r.stream(ctx, []string{"cat-file", "--buffer", "--batch-check=%(objecttype) %(objectsize)"},
		func(requests *bufio.Writer) error {
			return produce(func(objectID []byte) {
				_, _ = requests.Write(append(hex.AppendEncode(requests.AvailableBuffer(), objectID), '\n'))
			})
		},
		func(output *bufio.Reader) error {
			for lines := bufio.NewScanner(output); lines.Scan(); {
				size, err := parseObjectHeader(lines.Bytes(), "blob")
				if err != nil {
					return err
				}
				sizes = append(sizes, size)
			}
			return nil
		})
	return sizes, err
}

// readRecords calls visit with each group of fieldCount fields that end in NUL. It ignores an incomplete last group,
// which only a git that failed can leave.
func readRecords(output *bufio.Reader, fieldCount int, visit func(fields []string) error) error {
	fields := make([]string, 0, fieldCount)
	for {
		field, err := output.ReadString(0)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		fields = append(fields, field[:len(field)-1])
		if len(fields) < fieldCount {
			continue
		}
		if err := visit(fields); err != nil {
			return err
		}
		fields = fields[:0]
	}
}
