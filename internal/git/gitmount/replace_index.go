package gitmount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
)

const (
	indexLockName = indexFileName + ".lock"
	// draftName is like a lock's, so checkpoints leave it out.
	draftName      = "tine-index.lock"
	copyBufferSize = 8 << 20
)

// lockGuard calls run, which holds the index lock while it runs, or returns why it may not.
type lockGuard func(run func() error) error

func runUnguarded(run func() error) error { return run() }

// replaceIndex replaces index, in the directory git, by what write produces. It takes git's own lock, and fails if git
// has replaced index meanwhile. By modTime git tells which entries it must distrust.
func replaceIndex(
	git *os.File, index *openIndex, modTime time.Time, guard lockGuard, write func(draft *os.File) error,
) error {
	directory := int(git.Fd())
	var stat unix.Stat_t
	if unix.Fstatat(directory, indexLockName, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil {
		return errors.New("a git command holds the index lock")
	}
	// The lock is taken only once the copy is whole, so a daemon that dies while copying blocks nobody.
	removeDraft := func() { _ = unix.Unlinkat(directory, draftName, 0) }
	removeDraft()
	defer removeDraft()
	draft, err := openBeneath(git, draftName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	times := []unix.Timespec{index.stat.Atim, {Sec: modTime.Unix(), Nsec: int64(modTime.Nanosecond())}}
	if err := errors.Join(
		write(draft),
		draft.Chown(int(index.stat.Uid), int(index.stat.Gid)),
		draft.Chmod(os.FileMode(index.stat.Mode).Perm()&0o666),
		unix.UtimesNanoAt(unix.AT_FDCWD, getDescriptorPath(int(draft.Fd())), times, 0),
		draft.Close(),
	); err != nil {
		return err
	}
	return guard(func() error { return installDraft(directory, index) })
}

// installDraft renames draftName over index in directory, under git's lock.
func installDraft(directory int, index *openIndex) error {
	if err := unix.Symlinkat(getLockTarget(), directory, indexLockName); err != nil {
		return fmt.Errorf("take the index lock: %w", err)
	}
	failpoint.Reach("git-index-locked")
	var stat unix.Stat_t
	err := unix.Fstatat(directory, indexFileName, &stat, unix.AT_SYMLINK_NOFOLLOW)
	if err == nil && (getFileID(&stat) != getFileID(&index.stat) || stat.Ctim != index.stat.Ctim) {
		err = errors.New("the index changed during the copy")
	}
	if err == nil {
		err = unix.Renameat(directory, draftName, directory, indexFileName)
	}
	return errors.Join(err, unix.Unlinkat(directory, indexLockName, 0))
}

// copyFrom returns a function for replaceIndex that writes content.
func copyFrom(content *io.SectionReader) func(*os.File) error {
	return func(draft *os.File) error {
		buffer := make([]byte, min(content.Size(), copyBufferSize))
		_, err := io.CopyBuffer(io.NewOffsetWriter(draft, 0), content, buffer)
		return err
	}
}
