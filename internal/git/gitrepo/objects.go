package gitrepo

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"runtime"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	maxObjectReaderCount = 12
	maxTreeSize          = 256 << 20
	pipeBufferSize       = 64 << 10
)

// objectPool reads objects through `git cat-file` processes, which it starts on demand.
type objectPool struct {
	ctx        context.Context
	cancel     context.CancelFunc
	repository *scratchRepository
	// Each reader is either borrowed or in one of the channels. Those that run are preferred.
	running, stopped chan *objectReader
}

type objectReader struct {
	process *process
	input   io.Writer
	output  *bufio.Reader
}

func newObjectPool(ctx context.Context, repository *scratchRepository) *objectPool {
	count := min(runtime.GOMAXPROCS(0), maxObjectReaderCount)
	pool := &objectPool{
		repository: repository,
		running:    make(chan *objectReader, count),
		stopped:    make(chan *objectReader, count),
	}
	pool.ctx, pool.cancel = context.WithCancel(ctx)
	for range count {
		pool.stopped <- &objectReader{}
	}
	return pool
}

func (p *objectPool) close() {
	p.cancel()
	for range cap(p.stopped) {
		select {
		case reader := <-p.running:
			_ = reader.process.Wait() // It reports the kill.
		case <-p.stopped:
		}
	}
}

func (p *objectPool) borrowReader() (*objectReader, error) {
	select {
	case reader := <-p.running:
		return reader, nil
	default:
	}
	select {
	case reader := <-p.running:
		return reader, nil
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	case reader := <-p.stopped:
		reader.process = p.repository.newProcess(p.ctx, "cat-file", "--batch=%(objecttype) %(objectsize)")
		input, output, err := reader.process.startWithPipes()
		if err != nil {
			p.stopped <- reader
			return nil, err
		}
		reader.input = input
		reader.output = bufio.NewReaderSize(output, pipeBufferSize)
		return reader, nil
	}
}

// readObjects calls consume for each object in order, which must read all size bytes from content or fail.
// The IDs must fit in a pipe, since they are all written before the first response is read.
func (p *objectPool) readObjects(
	objectIDs [][]byte, objectType string, consume func(content io.Reader, size int64) error,
) error {
	reader, err := p.borrowReader()
	if err != nil {
		return err
	}
	err = reader.exchange(objectIDs, objectType, consume)
	if err == nil {
		p.running <- reader
		return nil
	}
	_ = reader.process.Process.Kill()
	_ = reader.process.Wait() // Its output is at an unknown position.
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = reader.process.wrapError(err)
	}
	p.stopped <- reader
	if p.ctx.Err() != nil {
		return p.ctx.Err()
	}
	return err
}

func (r *objectReader) exchange(objectIDs [][]byte, objectType string, consume func(io.Reader, int64) error) error {
	var request []byte
	for _, objectID := range objectIDs {
		request = append(hex.AppendEncode(request, objectID), '\n')
	}
	if _, err := r.input.Write(request); err != nil {
		return err
	}
	for range objectIDs {
		header, err := r.output.ReadSlice('\n')
		if err != nil {
			return err
		}
		size, err := parseObjectHeader(header, objectType)
		if err == nil {
			err = consume(r.output, size)
		}
		if err == nil {
			_, err = r.output.Discard(1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func parseObjectHeader(line []byte, expectedType string) (int64, error) {
	objectType, sizeText, _ := strings.Cut(string(bytes.TrimSpace(line)), " ")
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if err != nil || objectType != expectedType {
		return 0, errcode.Corrupt.Errorf("expected a %s, and git cat-file returned %q; "+
			"run git fsck, and import from a complete clone rather than a partial one", expectedType,
			bytes.TrimSpace(line))
	}
	return size, nil
}

func (p *objectPool) readTree(objectID []byte) (data []byte, err error) {
	err = p.readObjects([][]byte{objectID}, "tree", func(content io.Reader, size int64) error {
		if size > maxTreeSize {
			return errcode.LimitExceeded.Errorf("tree %x has %d bytes; the limit is %d", objectID, size, maxTreeSize)
		}
		data = make([]byte, size)
		_, err := io.ReadFull(content, data)
		return err
	})
	return data, err
}
