package gitmount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// BeginRestore detaches the Monitor from the mount at root, whose .git a restore may replace or remove.
// It deletes the mount's copy of the record, which nothing reads and which the restore must skip.
func (m *Monitor) BeginRestore(root *os.File) {
	m.Detach()
	m.removeStaleIndexLock(root)
	m.restoreStartTime = time.Now()
	m.indexBeforeRestore, _ = readLiveStat(root, indexPath) // The zero value matches no file.
	// If this fails there is no such file, or the restore fails too.
	_ = editGitDirectory(root, func(git *os.File) error { return unix.Unlinkat(int(git.Fd()), recordFileName, 0) })
}

// FinishRestore says that the mount has just been made equal to target, except at and below skippedPaths.
// git may now present the token of target's index, whose stat data this makes valid for the restored files.
func (m *Monitor) FinishRestore(ctx context.Context, target tree.Entry, skippedPaths []string) error {
	restored, err := readRecord(ctx, m.config.Reader, target)
	if restored != nil {
		for _, path := range skippedPaths {
			restored.paths = append(restored.paths, path, path+"/")
		}
	}
	m.restored.Store(restored)
	m.deferredRefresh.Store(nil)
	if err != nil {
		return err
	}
	err = cmp.Or(m.replaceOldHook(ctx, target), m.refreshRestoredIndex(ctx, target))
	if err != nil && !errors.Is(err, gitindex.ErrUnsupported) {
		m.config.Logger.WarnContext(ctx, "cannot refresh the restored .git; git will read the files", "error", err)
	}
	return nil
}

// refreshRestoredIndex refreshes the mount's index, or defers that if it is large and the restore has not written it.
func (m *Monitor) refreshRestoredIndex(ctx context.Context, target tree.Entry) error {
	if isImported, err := IsImported(ctx, m.config.Reader, target); err != nil || !isImported {
		return err
	}
	root, err := m.config.OpenRoot()
	if err != nil {
		return err
	}
	defer closeFile(root)
	live, err := readLiveStat(root, indexPath)
	if err == nil && live.Size > maxEagerIndexSize && live.IsSameVersion(m.indexBeforeRestore) {
		return m.deferRefresh(ctx, target)
	}
	return m.refreshIndex(ctx, root, target, func() (pathSet, error) { return m.listMismatches(ctx, target) })
}

// listMismatches returns the paths of target at which the mount has something else now.
func (m *Monitor) listMismatches(ctx context.Context, target tree.Entry) (pathSet, error) {
	mismatches := pathSet{}
	return mismatches, m.config.DiffMount(ctx, target, func(difference snapshot.Difference) error {
		if difference.Old == nil || difference.Path == gitDirectoryName {
			return fs.SkipDir
		}
		mismatches[difference.Path] = true
		return nil
	})
}

// refreshIndex replaces the mount's index by target's, with the stat data that the files have in the mount.
// listMismatches covers each file that may not have target's content. It follows every lstat, so a write that it
// misses makes that result differ from git's.
func (m *Monitor) refreshIndex(
	ctx context.Context, root *os.File, target tree.Entry, listMismatches func() (pathSet, error),
) error {
	stored, err := openStoredIndex(ctx, m.config.Reader, target)
	if err != nil {
		return err
	}
	current, err := openMountIndex(root)
	if err != nil {
		return err
	}
	defer closeFile(current.content)
	liveTime := tree.NewTimestamp(time.Unix(current.stat.Mtim.Unix()))
	if current.stat.Size != stored.content.Size() || m.config.GetStoredTime(liveTime) != stored.entry.ModTime {
		return nil // git has written an index since.
	}
	stats, err := m.readChangedStats(ctx, root, target, stored.File)
	var mismatches pathSet
	if err == nil && len(stats) > 0 {
		mismatches, err = listMismatches()
	}
	if err != nil {
		return err
	}
	patch, err := stored.NewPatch(m.config.Owner, func(entry *gitindex.Entry) error {
		if live, isChanged := stats[string(entry.Path)]; isChanged && !mismatches.covers(entry.Path) {
			entry.Stat = live
		}
		return nil
	})
	if err != nil {
		return err
	}
	refreshed := io.NewSectionReader(patch.NewReader(stored.content), 0, stored.content.Size())
	if hasSameChecksum(refreshed, current.content, stored.Format) && liveTime == stored.entry.ModTime {
		return nil
	}
	return editGitDirectory(root, func(git *os.File) error {
		return replaceIndex(git, current, stored.entry.ModTime.Time(), runUnguarded, copyFrom(refreshed))
	})
}

// readChangedStats returns the live stat data of the files that target's index calls clean, and that the mount shows
// with other stat data.
func (m *Monitor) readChangedStats(
	ctx context.Context, root *os.File, target tree.Entry, index *gitindex.File,
) (map[string]gitindex.Stat, error) {
	differing, err := m.listPathsDifferingFrom(ctx, target)
	if err != nil {
		return nil, err
	}
	stats := map[string]gitindex.Stat{}
	var predictor StatPredictor
	entries := index.NewScanner()
	for entries.Scan() {
		entry := &entries.Entry
		if !differing.covers(entry.Path) || m.config.IsOmitted(string(entry.Path), false) {
			continue
		}
		path := string(entry.Path)
		inTarget, err := predictor.predictStored(ctx, m.config.Reader, target, path, path)
		if err != nil {
			return nil, err
		}
		if !inTarget.IsPortable() || !inTarget.IsSameVersion(entry.Stat) {
			continue
		}
		if live, err := readLiveStat(root, path); err == nil && !live.IsSameVersion(entry.Stat) {
			stats[path] = live
		}
	}
	return stats, entries.Err()
}

// listPathsDifferingFrom covers the files that the mount does not show as they are in target: those in the layer,
// and those in which the base differs.
func (m *Monitor) listPathsDifferingFrom(ctx context.Context, target tree.Entry) (pathSet, error) {
	paths, _, _, err := m.config.ChangeLog.ListPaths(ctx)
	if err != nil {
		return nil, err
	}
	differing := newPathSet(paths)
	return differing, m.config.Reader.Diff(ctx, m.config.Base, target, func(difference snapshot.Difference) error {
		switch {
		case difference.New == nil || difference.Path == gitDirectoryName:
			return fs.SkipDir
		case difference.New.Type != tree.Directory:
			differing[difference.Path] = true
		}
		return nil
	})
}

// hasSameChecksum reports whether two indexes of the first one's size end in one checksum, which git did not skip.
func hasSameChecksum(first *io.SectionReader, second io.ReaderAt, format gitindex.ObjectFormat) bool {
	var checksums [2][]byte
	for index, content := range []io.ReaderAt{first, second} {
		checksums[index] = make([]byte, format.Size)
		if count, _ := content.ReadAt(checksums[index], first.Size()-int64(format.Size)); count < format.Size {
			return false
		}
	}
	return bytes.Equal(checksums[0], checksums[1]) && len(bytes.Trim(checksums[0], "\x00")) > 0
}

func editGitDirectory(root *os.File, edit func(git *os.File) error) error {
	return editDirectory(root, gitDirectoryName, edit)
}

// editDirectory calls edit with a directory of git, and then restores its mtime, which would be an unsaved change.
func editDirectory(root *os.File, directory string, edit func(git *os.File) error) error {
	git, err := openBeneath(root, directory, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeFile(git)
	var stat unix.Stat_t
	if err := unix.Fstat(int(git.Fd()), &stat); err != nil {
		return err
	}
	err = edit(git)
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, stat.Mtim}
	return errors.Join(err, unix.UtimesNanoAt(int(git.Fd()), ".", times, 0))
}
