package volume

import (
	"context"
	"fmt"
	"os/exec"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	// BlockSize is that of every image.
	BlockSize = 4096
	// InodeSize is that of every image.
	InodeSize = 256

	// metadata_csum_seed makes the superblock's checksum the only one that depends on the UUID.
	features = "none,has_journal,extent,huge_file,flex_bg,metadata_csum,metadata_csum_seed,dir_nlink,extra_isize," +
		"sparse_super,sparse_super2,large_file,large_dir,filetype,dir_index,ext_attr"
)

// Format describes a new filesystem.
type Format struct {
	// SeedDirectory, if set, is copied into it.
	SeedDirectory            string
	InodeCount, JournalBytes int64
}

// FormatImage runs mkfs.ext4 on the file at path, which must have the filesystem's size and read as zeros.
func FormatImage(ctx context.Context, path string, format Format) error {
	program, err := findMkfs()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, program, "-q", "-F", "-b", fmt.Sprint(BlockSize), "-I", fmt.Sprint(InodeSize),
		"-N", fmt.Sprint(format.InodeCount), "-m", "0", "-G", "1024", "-J", fmt.Sprint("size=", format.JournalBytes>>20), "-O", features,
		"-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0,packed_meta_blocks=1")
	if format.SeedDirectory != "" {
		command.Args = append(command.Args, "-d", format.SeedDirectory)
	}
	command.Args = append(command.Args, path)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s failed; layers need free space and e2fsprogs 1.45 or later: %w: %s", program, err, output)
	}
	return nil
}

func findMkfs() (string, error) {
	for _, name := range []string{"mkfs.ext4", "/usr/sbin/mkfs.ext4", "/sbin/mkfs.ext4"} {
		if program, err := exec.LookPath(name); err == nil {
			return program, nil
		}
	}
	return "", errcode.Unsupported.Errorf("mkfs.ext4 is not on PATH; install e2fsprogs")
}
