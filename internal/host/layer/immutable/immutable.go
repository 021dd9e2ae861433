// Package immutable stops all writes to a layer with ext4's immutable flag, which open descriptors obey too.
//
// Flags are set from the root down and cleared from the leaves up. A flagged directory's entries cannot change,
// so one pass is complete despite concurrent renames, and an interrupted pass can be repeated in either direction.
package immutable

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/handles"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/locktable"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

const (
	// Flag is FS_IMMUTABLE_FL.
	Flag = 0x10
	// appendFlag is FS_APPEND_FL.
	appendFlag = 0x20
	// mappedFlags add appendFlag, which rejects ftruncate. The overlay keeps them in mappedAttribute, so they do not
	// reach the upper inode, where a store through a mapping would get SIGBUS.
	mappedFlags     = Flag | appendFlag
	mappedAttribute = "trusted.overlay.protattr"
	helperCount     = 7
	// creationTimeout is how long an open may take after it has created its file.
	creationTimeout = 100 * time.Millisecond
)

// Layer is what the flags are set on.
type Layer struct {
	// Root is the directory that contains the upper directory, and Device the number of the overlay, or 0.
	Root   int
	Device uint64
	// Subscription may be nil. Open files are then found only by SetFiles, and unlinked ones not at all.
	Subscription *watch.Subscription
	// ChangeFlags wraps each change of a regular file's flags.
	ChangeFlags func(file int, change func(hasWriter bool) error) error
}

func (l Layer) walk(ctx context.Context, walker fd.Walker) error {
	walker.HelperCount = helperCount
	// The work directory comes first, because a flag there stops copy-ups.
	return errors.Join(walker.Walk(ctx, l.Root, overlay.WorkDirectory),
		walker.Walk(ctx, l.Root, overlay.UpperDirectory))
}

// SetDirectories stops the creation, removal and renaming of entries, and returns the number of files.
//
// An open that has created its file fails if the file is flagged before the call ends, and the file then stays. So
// SetDirectories returns no sooner than creationTimeout after the last change of a directory.
func (l Layer) SetDirectories(ctx context.Context) (int64, error) {
	var fileCount atomic.Int64
	var lastChange atomic.Pointer[time.Time]
	err := l.walk(ctx, fd.Walker{
		Enter: func(directory int, _ fd.Entry) error {
			var stat unix.Stat_t
			err := errors.Join(setDirectoryFlags(directory, Flag, true), unix.Fstat(directory, &stat))
			if now := time.Now(); now.Sub(time.Unix(stat.Mtim.Unix())).Abs() < creationTimeout {
				lastChange.Store(&now)
			}
			return err
		},
		Visit: func(fd.Entry) error {
			fileCount.Add(1)
			return nil
		},
	})
	if changedAt := lastChange.Load(); changedAt != nil {
		time.Sleep(creationTimeout - time.Since(*changedAt))
	}
	return fileCount.Load(), err
}

// SetFiles follows SetDirectories, and flags every file but those with openFile.keepsMapping. The files that
// cannot be such come first, so that their writers stop without a wait for the scan of /proc.
func (l Layer) SetFiles(ctx context.Context) error {
	var needsScan atomic.Bool
	var changes stallGroup
	err := l.flagFiles(ctx, &changes, func(file int, entry fd.Entry, directory string) bool {
		// A file with one name is mapped under that name, unless it is in the overlay's index.
		var stat unix.Stat_t
		mayBeMapped := directory == overlay.WorkDirectory || locktable.MatchesPath("/"+entry.Name) ||
			unix.Fstat(file, &stat) != nil || stat.Nlink != 1
		if mayBeMapped {
			needsScan.Store(true)
		}
		return mayBeMapped
	})
	if !needsScan.Load() {
		_ = changes.Wait() // A stalled change may set needsScan. The last Wait has the error too.
	}
	if needsScan.Load() {
		err = errors.Join(err, l.flagUnmappedFiles(ctx, &changes))
	}
	return errors.Join(err, changes.Wait())
}

// flagUnmappedFiles flags every file but those with openFile.keepsMapping.
func (l Layer) flagUnmappedFiles(ctx context.Context, changes *stallGroup) error {
	var mapped sync.Map // It has the inodes of the mapped files, and the names of those whose inode is unknown.
	scanErr := l.visitOpenFiles(handles.FindMappings, func(file openFile) error {
		if !file.keepsMapping {
			return nil
		} else if file.inode != 0 {
			mapped.Store(file.inode.GetNumber(), true)
		} else if path, err := os.Readlink(fd.GetPath(file.merged)); err == nil {
			mapped.Store(filepath.Base(path), true)
		}
		return nil
	})
	if scanErr != nil {
		return scanErr // A flag on an unknown mapping would turn its stores into SIGBUS.
	}
	return l.flagFiles(ctx, changes, func(_ int, entry fd.Entry, _ string) bool {
		_, isMapped := mapped.Load(entry.Inode)
		_, mayBeMapped := mapped.Load(entry.Name)
		return isMapped || mayBeMapped
	})
}

// flagFiles flags every file, except those with a writer for which isSkipped returns true.
func (l Layer) flagFiles(
	ctx context.Context, changes *stallGroup, isSkipped func(file int, entry fd.Entry, directory string) bool,
) error {
	flagDirectory := func(directory string) error {
		walker := fd.Walker{HelperCount: helperCount}
		walker.Visit = l.visitFile(changes.runFileChange, func(file int, entry fd.Entry, hasWriter bool) error {
			// A closed file of the overlay's index can be written only after it gets a name in a flagged directory.
			// Clear would have no name by which to reach its overlay inode.
			if directory == overlay.WorkDirectory && !hasWriter || hasWriter && isSkipped(file, entry, directory) {
				return nil
			}
			return flagFile(file, hasWriter)
		})
		return walker.Walk(ctx, l.Root, directory)
	}
	return errors.Join(flagDirectory(overlay.WorkDirectory), flagDirectory(overlay.UpperDirectory))
}

// visitFile passes each regular file's change to run, which must call it once, and may return before it has ended.
func (l Layer) visitFile(
	run func(int, func() error) error, change func(file int, entry fd.Entry, hasWriter bool) error,
) func(fd.Entry) error {
	return func(entry fd.Entry) error {
		if entry.Type != unix.DT_REG {
			return nil
		}
		file, err := fd.OpenFile(entry.Parent, entry.Name)
		if err != nil {
			return err
		}
		return run(file, func() error {
			defer fd.Close(file)
			return l.ChangeFlags(file, func(hasWriter bool) error { return change(file, entry, hasWriter) })
		})
	}
}

// Clear removes the flags, except those that a job has set. An overlay inode copies the flag when it is loaded, so it
// is cleared there too, unless overlayRoot is -1.
func (l Layer) Clear(ctx context.Context, overlayRoot int) error {
	merged := &mergedDirectories{layerRoot: l.Root, overlayRoot: overlayRoot}
	defer merged.closeAll()
	openMerged := func(entry fd.Entry) (int, error) {
		file, err := merged.open(entry)
		if fd.IsExhausted(err) {
			return -1, err
		}
		return file, nil // After any other error there is no overlay inode to clear.
	}
	clearAndClose := func(upper, mergedFile int, mayBeMapped bool) error {
		defer fd.Close(mergedFile)
		return clearFlagsExcept(upper, mergedFile, getJobFlags(upper, mayBeMapped))
	}
	runInWalk := func(_ int, change func() error) error { return change() }
	err := l.walk(ctx, fd.Walker{
		Suspend: merged.suspend,
		Enter: func(directory int, entry fd.Entry) error {
			mergedDirectory, err := openMerged(entry)
			merged.put(directory, mergedDirectory)
			return err
		},
		Visit: l.visitFile(runInWalk, func(file int, entry fd.Entry, _ bool) error {
			mergedFile, err := openMerged(entry)
			if err != nil {
				return err
			}
			return clearAndClose(file, mergedFile, locktable.MatchesPath("/"+entry.Name))
		}),
		Leave: func(directory int, _ fd.Entry) error {
			return clearAndClose(directory, merged.take(directory), false)
		},
	})
	return errors.Join(err, l.visitOpenFiles(handles.Find, func(file openFile) error {
		clearFile := func(bool) error {
			path, _ := os.Readlink(fd.GetPath(file.merged)) // An empty path does not match.
			mayBeMapped := file.isUnlinked || locktable.MatchesPath(path)
			return clearFlagsExcept(file.upper, file.merged, getJobFlags(file.upper, mayBeMapped))
		}
		if file.upper < 0 {
			return clearFile(true)
		}
		return l.ChangeFlags(file.upper, clearFile)
	}))
}

// SetFlags sets or clears inode flags, unless the lowest of them is in that state already.
func SetFlags(descriptor int, changed uint32, isSet bool) error {
	flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
	if err == nil && (flags&changed&-changed != 0) != isSet {
		flags &^= changed
		if isSet {
			flags |= changed
		}
		err = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags))
	}
	if err != nil {
		return fmt.Errorf("set the inode flags %#x to %t: %w", changed, isSet, err)
	}
	return nil
}
