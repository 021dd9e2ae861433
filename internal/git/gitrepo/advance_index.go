package gitrepo

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"path"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// A job writes the old index, so the entries that the target lacks are bounded by their expanded size: at most
// removedAllowance and maxRemovedExpansion times the size of that index, up to maxRemovedBytes.
const (
	removedAllowance    = 32 << 20
	maxRemovedExpansion = 10
	maxRemovedBytes     = 1 << 30
	removedPathOverhead = 64
)

// compareIndexes fills a.removed and a.changedBlobs, and reports whether both indexes have the same entries.
func (a *advance) compareIndexes() (isSame bool, err error) {
	oldEntries := a.oldIndex.NewScanner()
	newEntries := a.newIndex.NewScanner()
	oldEntry := &oldEntries.Entry
	newEntry := &newEntries.Entry
	isSame = true
	hasNewEntry := newEntries.Scan()
	var matchedPath []byte // A path with a merge conflict has several entries.
	for oldEntries.Scan() {
		for hasNewEntry && bytes.Compare(newEntry.Path, oldEntry.Path) < 0 {
			isSame = false
			hasNewEntry = newEntries.Scan()
		}
		if hasNewEntry && bytes.Equal(newEntry.Path, oldEntry.Path) {
			if oldEntry.Mode != newEntry.Mode || !bytes.Equal(oldEntry.ObjectID, newEntry.ObjectID) {
				isSame = false
				a.changedBlobs[string(oldEntry.Path)] = true
			}
			matchedPath = append(matchedPath[:0], oldEntry.Path...)
			hasNewEntry = newEntries.Scan()
			continue
		}
		isSame = false
		if oldEntry.Mode == gitindex.ModeTree { // A sparse index.
			return false, gitindex.ErrUnsupported
		}
		err := a.chargeRemoved(len(oldEntry.Path))
		if err == nil && !bytes.Equal(matchedPath, oldEntry.Path) {
			err = a.markRemoved(string(oldEntry.Path))
		}
		if err != nil {
			return false, err
		}
	}
	return isSame && !hasNewEntry, cmp.Or(oldEntries.Err(), newEntries.Err())
}

func (a *advance) chargeRemoved(pathLength int) error {
	limit := min(removedAllowance+maxRemovedExpansion*a.oldIndex.GetSize(), maxRemovedBytes)
	if a.removedBytes += int64(pathLength) + removedPathOverhead; a.removedBytes > limit {
		return errcode.LimitExceeded.Errorf("the paths of .git/index that the commit lacks expand to more than %d "+
			"bytes; move the checkout with git", limit)
	}
	return nil
}

func (a *advance) markRemoved(entryPath string) error {
	a.removed[entryPath] = true
	prefix, _ := path.Split(entryPath)
	for prefix != "" && !a.removed[prefix] {
		if err := a.chargeRemoved(len(prefix)); err != nil {
			return err
		}
		a.removed[prefix] = true
		prefix, _ = path.Split(prefix[:len(prefix)-1])
	}
	return nil
}

// findFileConflicts adds a conflict for each replaced file that is not what the old commit has.
func (a *advance) findFileConflicts() error {
	index, err := a.checkout.findEntry(a.ctx, "index")
	if err != nil {
		return err
	}
	unlisted := maps.Clone(a.replaced)
	hasher := gitindex.NewTreeHasher(a.oldIndex.Format)
	var predictor gitmount.StatPredictor
	entries := a.oldIndex.NewScanner()
	for entries.Scan() {
		listed := &entries.Entry
		hasher.Add(listed)
		if entries.IsUnchecked() {
			a.addConflict(string(listed.Path), "is marked as skip-worktree or assume-unchanged")
		}
		stored, isReplaced := unlisted[string(listed.Path)]
		if !isReplaced {
			continue
		}
		entryPath := string(listed.Path)
		delete(unlisted, entryPath)
		if stored == nil {
			a.addConflict(entryPath, "is deleted")
			continue
		}
		if hasCleanStat(&predictor, stored, listed, index) {
			continue
		}
		isEqual, err := a.hasBlob(stored, listed)
		if err != nil {
			return err
		}
		if !isEqual {
			a.addConflict(entryPath, "is modified")
		}
	}
	for entryPath, stored := range unlisted {
		if stored != nil {
			a.addConflict(entryPath, "is untracked, and the commit has that path")
		}
	}
	// The cache tree also covers a commit with empty trees or obsolete modes, which an index cannot reproduce.
	if hex.EncodeToString(hasher.Finish()) != a.oldState.Tree && !a.hasCacheTree(a.oldState.Tree) {
		a.addConflict(".git/index", "has staged changes")
	}
	return entries.Err()
}

// hasCleanStat reports whether the stat data of listed shows that stored is unmodified, which also covers a file whose
// attributes convert it. As for git, it counts only if index is newer.
func hasCleanStat(
	predictor *gitmount.StatPredictor, stored *tree.Entry, listed *gitindex.Entry, index *tree.Entry,
) bool {
	prefix, _ := path.Split(string(listed.Path))
	return predictor.Predict(prefix, stored).IsSameVersion(listed.Stat) &&
		stored.ModTime.Time().Before(index.ModTime.Time())
}

// visitCleanFiles calls visit for each regular file in a.replaced that hasCleanStat accepts.
func (a *advance) visitCleanFiles(visit func(stored *tree.Entry, listed *gitindex.Entry) error) error {
	index, err := a.checkout.findEntry(a.ctx, "index")
	var predictor gitmount.StatPredictor
	entries := a.oldIndex.NewScanner()
	for err == nil && entries.Scan() {
		stored := a.replaced[string(entries.Entry.Path)]
		if stored != nil && stored.Type == tree.File && hasCleanStat(&predictor, stored, &entries.Entry, index) {
			a.ReportActivity()
			err = visit(stored, &entries.Entry)
		}
	}
	return cmp.Or(err, entries.Err())
}

func (a *advance) hasCacheTree(treeID string) bool {
	rootID, err := a.oldIndex.ReadTreeID()
	return err == nil && hex.EncodeToString([]byte(rootID)) == treeID
}

// hasBlob reports whether `git add` of stored, with no conversion, would give listed.
func (a *advance) hasBlob(stored *tree.Entry, listed *gitindex.Entry) (bool, error) {
	mode := uint32(gitindex.ModeFile)
	if stored.Type == tree.Symlink {
		mode = gitindex.ModeSymlink
	} else if stored.Mode&executableBit != 0 {
		mode = gitindex.ModeExecutable
	}
	if mode != listed.Mode {
		return false, nil
	}
	hash := a.oldIndex.Format.NewHash()
	fmt.Fprintf(hash, "blob %d\x00", stored.Ref.Size)
	err := a.Reader.ReadChunks(a.ctx, stored.Ref, func(data []byte, _ bool) error {
		a.ReportActivity()
		_, err := hash.Write(data)
		return err
	})
	return bytes.Equal(hash.Sum(nil), listed.ObjectID), err
}

// writeIndex sets .git/index to the target's, with the stat data that the files have in the result.
func (a *advance) writeIndex() error {
	var predictor gitmount.StatPredictor
	patch, err := a.newIndex.NewPatch(gitindex.Owner{}, func(listed *gitindex.Entry) error {
		stored := a.kept[string(listed.Path)]
		if written := a.written[string(listed.Path)]; written != nil {
			stored = new(*written)
			stored.ModTime = a.modTime
		}
		if stored != nil {
			prefix, _ := path.Split(string(listed.Path))
			stat := predictor.Predict(prefix, stored)
			stat.Device = listed.Stat.Device
			listed.Stat = stat
		}
		return nil
	})
	if err != nil {
		return err
	}
	original, err := a.target.openFile(a.ctx, "index")
	a.edits.setEntry(".git/index", snapshot.Change{
		Type: tree.File, Mode: 0o644, Size: original.Size(),
		ModTime: tree.NewTimestamp(a.modTime.Time().Add(time.Microsecond)),
		Open:    func() (snapshot.Content, error) { return patchedIndex{patch.NewReader(original)}, nil },
	})
	return err
}

type patchedIndex struct{ io.ReaderAt }

func (patchedIndex) Close() error { return nil }
