package volume

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// JournalBytes is the size of a layer's journal.
	JournalBytes = 16 << 20

	// Offsets in struct ext4_super_block.
	superblockOffset = 1024
	superBlockSize   = 1024
	uuidOffset       = 0x68
	checksumOffset   = 0x3FC
	// journalExtentOffset is that of ee_len of the first extent in s_jnl_blocks.
	journalExtentOffset = 0x10C + 16
)

// Template holds the nonzero blocks of an empty volume.
type Template struct {
	// Geometry is that of each image, after the rounding of mkfs.ext4.
	Geometry Geometry
	runs     []run
}

type run struct {
	offset int64
	data   []byte
}

// NewTemplate runs mkfs.ext4 once, in scratchDirectory. Volumes start as copies of seedDirectory, with unmaskedBytes
// outside the mask.
func NewTemplate(ctx context.Context, scratchDirectory, seedDirectory string, geometry Geometry, unmaskedBytes int64) (*Template, error) {
	image, err := os.CreateTemp(scratchDirectory, "template-")
	if err != nil {
		return nil, err
	}
	defer func() { _, _ = image.Close(), os.Remove(image.Name()) }() // A leftover does no harm.
	if err := image.Truncate(geometry.CapacityBytes); err != nil {
		return nil, err
	}
	format := Format{SeedDirectory: seedDirectory, InodeCount: geometry.InodeCount, JournalBytes: JournalBytes}
	if err := FormatImage(ctx, image.Name(), format); err != nil {
		return nil, err
	}
	if err := maskImage(ctx, image, unmaskedBytes); err != nil {
		return nil, fmt.Errorf("mask the volume template: %w", err)
	}
	template := &Template{}
	if template.Geometry, err = ReadGeometry(image.Name()); err != nil {
		return nil, err
	}
	return template, template.readRuns(image)
}

// maskImage creates the mask, which takes too long to repeat for each volume.
func maskImage(ctx context.Context, image *os.File, unmaskedBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, loopTimeout)
	defer cancel()
	opened, err := Open(ctx, image.Name())
	if err != nil {
		return err
	}
	err = opened.SetLimit(image.Name(), unmaskedBytes)
	opened.Close()
	// A child process can hold the volume's descriptors until its exec, and so delay the unmount.
	for IsAttached(image.Name()) && ctx.Err() == nil {
		time.Sleep(loopRetryInterval)
	}
	// mkfs.ext4 makes the journal one extent, and copies that into the superblock.
	var extent struct {
		Length, StartHigh uint16
		Start             uint32
	}
	readErr := binary.Read(io.NewSectionReader(image, superblockOffset+journalExtentOffset, 8), binary.LittleEndian, &extent)
	if err = errors.Join(err, ctx.Err(), readErr); err != nil {
		return err
	}
	// Only the first block of an empty journal matters.
	return unix.Fallocate(int(image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE,
		(int64(extent.Start)+1)*BlockSize, (int64(extent.Length)-1)*BlockSize)
}

func (t *Template) readRuns(image *os.File) error {
	block, zeros := make([]byte, BlockSize), make([]byte, BlockSize)
	for offset := int64(0); ; offset += BlockSize {
		var err error
		if offset, err = image.Seek(offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := image.ReadAt(block, offset); err != nil {
			return err
		}
		if bytes.Equal(block, zeros) {
			continue
		}
		if last := len(t.runs) - 1; last >= 0 && t.runs[last].offset+int64(len(t.runs[last].data)) == offset {
			t.runs[last].data = append(t.runs[last].data, block...)
		} else {
			t.runs = append(t.runs, run{offset, slices.Clone(block)})
		}
	}
}

// WriteImage creates a sparse image at path. Each gets its own UUID, by which fanotify tells filesystems apart.
func (t *Template) WriteImage(path string) (err error) {
	image, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, image.Close()); err != nil {
			err = errors.Join(err, os.Remove(path))
		}
	}()
	if err := image.Truncate(t.Geometry.CapacityBytes); err != nil {
		return err
	}
	for _, run := range t.runs {
		if _, err := image.WriteAt(run.data, run.offset); err != nil {
			return err
		}
	}
	superblock := slices.Clone(t.runs[0].data[superblockOffset:][:superBlockSize])
	_, _ = rand.Read(superblock[uuidOffset:][:16]) // It never fails.
	checksum := ^crc32.Checksum(superblock[:checksumOffset], crc32.MakeTable(crc32.Castagnoli))
	binary.LittleEndian.PutUint32(superblock[checksumOffset:], checksum)
	_, err = image.WriteAt(superblock, superblockOffset)
	return err
}
