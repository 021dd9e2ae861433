package volume

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	blockSize    = 4096
	journalBytes = 16 << 20

	// Offsets in struct ext4_super_block.
	superblockOffset = 1024
	superblockSize   = 1024
	uuidOffset       = 0x68
	checksumOffset   = 0x3FC

	// metadata_csum_seed makes the superblock's checksum the only one that depends on the UUID.
	features = "none,has_journal,extent,huge_file,flex_bg,metadata_csum,metadata_csum_seed,dir_nlink,extra_isize," +
		"sparse_super,sparse_super2,large_file,large_dir,filetype,dir_index,ext_attr"
)

// Template holds the nonzero blocks of an empty volume.
type Template struct {
	capacityBytes int64
	runs          []run
}

type run struct {
	offset int64
	data   []byte
}

// NewTemplate runs mkfs.ext4 once, in scratchDirectory. Volumes start as copies of seedDirectory.
func NewTemplate(ctx context.Context, scratchDirectory, seedDirectory string, capacityBytes int64) (*Template, error) {
	program, err := findMkfs()
	if err != nil {
		return nil, err
	}
	image, err := os.CreateTemp(scratchDirectory, "template-")
	if err != nil {
		return nil, err
	}
	defer func() { _, _ = image.Close(), os.Remove(image.Name()) }() // A leftover does no harm.
	if err := image.Truncate(capacityBytes); err != nil {
		return nil, err
	}
	output, err := exec.CommandContext(ctx, program, "-q", "-F", "-b", fmt.Sprint(blockSize), "-I", "256", "-i", "16384",
		"-m", "0", "-G", "1024", "-J", fmt.Sprint("size=", journalBytes>>20), "-O", features,
		"-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0,packed_meta_blocks=1",
		"-d", seedDirectory, image.Name()).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s failed; layers need e2fsprogs 1.45 or later: %w: %s", program, err, output)
	}
	template := &Template{capacityBytes: capacityBytes}
	return template, template.readRuns(image)
}

func findMkfs() (string, error) {
	for _, name := range []string{"mkfs.ext4", "/usr/sbin/mkfs.ext4", "/sbin/mkfs.ext4"} {
		if program, err := exec.LookPath(name); err == nil {
			return program, nil
		}
	}
	return "", errcode.Unsupported.Errorf("mkfs.ext4 is not on PATH; install e2fsprogs")
}

func (t *Template) readRuns(image *os.File) error {
	block, zeros := make([]byte, blockSize), make([]byte, blockSize)
	for offset := int64(0); ; offset += blockSize {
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
	if err := image.Truncate(t.capacityBytes); err != nil {
		return err
	}
	for _, run := range t.runs {
		if _, err := image.WriteAt(run.data, run.offset); err != nil {
			return err
		}
	}
	superblock := slices.Clone(t.runs[0].data[superblockOffset:][:superblockSize])
	_, _ = rand.Read(superblock[uuidOffset:][:16]) // It never fails.
	checksum := ^crc32.Checksum(superblock[:checksumOffset], crc32.MakeTable(crc32.Castagnoli))
	binary.LittleEndian.PutUint32(superblock[checksumOffset:], checksum)
	if _, err := image.WriteAt(superblock, superblockOffset); err != nil {
		return err
	}
	return preallocateImage(image, initialReserve)
}
