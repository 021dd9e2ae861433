package gitrepo

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"io"
)

// querySizes returns the size of each blob that produce passes to add, in that order.
// One process answers while produce runs, so a size costs no round trip.
func (r *scratchRepository) querySizes(ctx context.Context, produce func(add func(objectID []byte)) error) ([]int64, error) {
	command := r.newProcess(ctx, "cat-file", "--buffer", "--batch-check=%(objecttype) %(objectsize)")
	input, output, err := command.startWithPipes()
	if err != nil {
		return nil, err
	}
	var sizes []int64
	parseResult := make(chan error)
	go func() {
		var err error
		for lines := bufio.NewScanner(output); err == nil && lines.Scan(); {
			var size int64
			size, err = parseObjectHeader(lines.Bytes(), "blob")
			sizes = append(sizes, size)
		}
		_, _ = io.Copy(io.Discard, output) // After an error, git must not block on its output.
		parseResult <- err
	}()
	requests := bufio.NewWriterSize(input, pipeBufferSize)
	produceErr := produce(func(objectID []byte) {
		_, _ = requests.Write(append(hex.AppendEncode(requests.AvailableBuffer(), objectID), '\n')) // Flush reports the error.
	})
	writeErr := errors.Join(requests.Flush(), input.Close())
	parseErr := <-parseResult
	waitErr := command.describeError(command.Wait())
	for _, err := range []error{ctx.Err(), produceErr, parseErr, waitErr, writeErr} {
		if err != nil {
			return nil, err
		}
	}
	return sizes, nil
}
