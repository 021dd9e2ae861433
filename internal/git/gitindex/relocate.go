package gitindex

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	copyBlockSize   = 1 << 20
	copyWorkerCount = 4
)

// HasLocation reports whether the untracked cache was recorded for the worktree at that absolute path.
func (f *File) HasLocation(worktree string) (bool, error) {
	expected := encodeLocation(worktree)
	actual, err := f.readPrefix(untrackedExtension, int64(len(expected)))
	return bytes.Equal(actual, expected), err
}

// WriteRelocated writes a copy of the index whose untracked cache is recorded for the worktree at that absolute path.
func (f *File) WriteRelocated(ctx context.Context, output io.WriterAt, worktree string) error {
	prefix, err := f.readPrefix(untrackedExtension, 4)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(f.extensions, func(e extension) bool { return e.name == untrackedExtension })
	cache := f.extensions[index]
	last := f.extensions[len(f.extensions)-1]
	textLength, varintLength := parseVarint(prefix)
	oldLength := int64(varintLength + textLength)
	if varintLength == 0 || oldLength > cache.size || !f.hasEndOfEntries {
		return ErrUnsupported
	}
	location := encodeLocation(worktree)
	extensions := slices.Clone(f.extensions)
	extensions[index].size += int64(len(location)) - oldLength
	return writeWithChecksum(ctx, output, f.Format, []*io.SectionReader{
		io.NewSectionReader(f.content, 0, cache.offset-extensionHeaderSize),
		newMemorySection(append(appendExtensionHeader(nil, untrackedExtension, extensions[index].size), location...)),
		io.NewSectionReader(f.content, cache.offset+oldLength, last.offset+last.size-cache.offset-oldLength),
		newMemorySection(encodeEndOfEntries(f.entriesEnd, extensions, f.Format)),
	})
}

func newMemorySection(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// writeWithChecksum concatenates sections and appends their hash. A git command waits for it, so blocks are read and
// written concurrently, and only the hashing takes turns.
func writeWithChecksum(
	ctx context.Context, output io.WriterAt, format ObjectFormat, sections []*io.SectionReader,
) error {
	checksum := format.NewHash()
	buffers := sync.Pool{New: func() any { return new([copyBlockSize]byte) }}
	var group errgroup.Group
	group.SetLimit(copyWorkerCount)
	previousHashed := make(chan struct{})
	close(previousHashed)
	var outputSize int64
	for _, section := range sections {
		for offset := int64(0); offset < section.Size() && ctx.Err() == nil; offset += copyBlockSize {
			turn := previousHashed
			hashed := make(chan struct{})
			outputOffset := outputSize + offset
			previousHashed = hashed
			group.Go(func() error {
				buffer := buffers.Get().(*[copyBlockSize]byte)
				defer buffers.Put(buffer)
				data := buffer[:min(copyBlockSize, section.Size()-offset)]
				_, err := section.ReadAt(data, offset)
				<-turn
				checksum.Write(data)
				close(hashed)
				if err == nil {
					_, err = output.WriteAt(data, outputOffset)
				}
				return err
			})
		}
		outputSize += section.Size()
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := output.WriteAt(checksum.Sum(nil), outputSize)
	return err
}
