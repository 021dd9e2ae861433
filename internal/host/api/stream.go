package api

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const streamMessageBytes = 256 << 10

// sendFunc sends one message of a stream.
type sendFunc func(data []byte) error

func (send sendFunc) Write(data []byte) (int, error) {
	for message := range slices.Chunk(data, streamMessageBytes) {
		if err := send(message); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func writeStream(send sendFunc, write func(output io.Writer) error) error {
	output := bufio.NewWriterSize(send, streamMessageBytes)
	err := write(output)
	// The output before a size limit is a result.
	if err != nil && !errors.Is(err, errcode.LimitExceeded) {
		return err
	}
	return cmp.Or(output.Flush(), err)
}
