package restore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

var errTooManyNewerFiles = errors.New("no restored mtime has newer files that fit in the layer")

// newerSearch finds, in a mount of any size, each unchanged file that is newer than a restored one. It skips the
// directories that have no such file. If the copies would not fit, it gives up the oldest restored mtimes first.
type newerSearch struct {
	plan *plan
	// editedPaths is that of the orderSearch. Those files are taken to be in the layer.
	editedPaths map[string]bool
	// thresholds has the sorted restored mtimes whose order is still kept. A file must be newer than the first.
	thresholds []tree.Timestamp
	isExact    bool

	// directories are apart from found, because they never make the search give up a threshold.
	found         map[string]*tree.Entry
	directories   map[string]*tree.Entry
	excludedPaths []string
	// copies has those of found that are not edited. Every threshold needs at least newestBytes of their space.
	copies        *copyCounter
	newestBytes   uint64
	getSpareSpace func() (space, error)
}

// addNewerFiles extends a search of a part of the mount by a newerSearch. roles has the restored mtimes.
func (s *orderSearch) addNewerFiles(ctx context.Context, roles map[tree.Timestamp]role) error {
	newer := &newerSearch{
		plan: s.plan, editedPaths: s.editedPaths, isExact: true, found: map[string]*tree.Entry{},
		directories: map[string]*tree.Entry{},
		copies:      newCopyCounter(), getSpareSpace: sync.OnceValues(s.plan.getSpareSpace),
	}
	// A lost pack of an unchanged directory must not prevent a restore.
	if err := newer.run(ctx, roles); errors.Is(err, errTooManyNewerFiles) || errcode.Classify(err) == errcode.Corrupt {
		return nil
	} else if err != nil {
		return err
	}
	if newer.isExact {
		s.isComplete = true
		s.orderedFrom = earliestTime
	} else {
		s.orderedFrom = newer.thresholds[0]
	}
	s.excludedPaths = newer.excludedPaths
	maps.Copy(s.candidates, newer.found)
	maps.Copy(s.candidates, newer.directories)
	// An edited file can need a copy after all, if its directory was renamed. selectNewest finds that out.
	s.copies = newer.copies
	return nil
}

func (s *newerSearch) run(ctx context.Context, roles map[tree.Timestamp]role) error {
	// A referent gets a new mtime whatever its age, so it counts as restored.
	s.thresholds = []tree.Timestamp{earliestTime}
	for referent := range s.plan.referents {
		if err := s.addReferent(ctx, referent); err != nil {
			return err
		}
	}
	s.thresholds = nil
	s.newestBytes = 0
	for _, entry := range s.found {
		s.thresholds = append(s.thresholds, entry.ModTime)
	}
	for modTime, restoredRoles := range roles {
		if restoredRoles != roleGit {
			s.thresholds = append(s.thresholds, modTime)
		}
	}
	if len(s.thresholds) == 0 {
		return nil
	}
	slices.SortFunc(s.thresholds, view.CompareTimes)
	if err := s.addEntry(ctx, s.plan.root, "", s.plan.root.New); err != nil {
		return err
	}
	return s.raiseThreshold()
}

// addReferent adds the unchanged files at and below referent.
func (s *newerSearch) addReferent(ctx context.Context, referent string) error {
	planned := s.plan.root
	for end := 1; end <= len(referent) && planned != nil && planned.action == editDirectory; end++ {
		if end == len(referent) || referent[end] == '/' {
			planned = planned.findChild(referent[:end])
		}
	}
	entry, err := s.plan.config.Reader.ResolvePath(ctx, s.plan.config.To, referent)
	if entry == nil || err != nil {
		return err
	}
	return s.addEntry(ctx, planned, referent, entry)
}

// addEntry adds the unchanged files at and below entryPath that are newer than the threshold.
// planned is the node of entryPath, or nil.
func (s *newerSearch) addEntry(ctx context.Context, planned *node, entryPath string, entry *tree.Entry) error {
	if planned != nil && planned.action != editDirectory || !s.plan.isSearched(entryPath, entry) {
		return nil
	}
	// An edited directory is listed in any case, because its restored children need no search.
	if planned == nil {
		isNewer, err := s.mayHaveNewerFile(ctx, entryPath, entry)
		switch {
		case err != nil || !isNewer:
			return err
		case s.plan.isOmitted(entryPath, entry):
			s.excludedPaths = append(s.excludedPaths, entryPath)
			return nil
		case s.isNewer(entry.ModTime) && s.plan.mayBeInput(entryPath, entry):
			err = s.addFile(entryPath, entry)
		}
		if err != nil || !isDirectory(entry) {
			return err
		}
		planned = &node{}
	}
	for child, err := range s.plan.config.Reader.ListEntries(ctx, entry.Ref) {
		if err != nil {
			return err
		}
		if isDirectory(child) || s.isNewer(child.ModTime) {
			childPath := snapshot.JoinPath(entryPath, child.Name)
			if err := s.addEntry(ctx, planned.findChild(childPath), childPath, child); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *newerSearch) isNewer(modTime tree.Timestamp) bool {
	return view.CompareTimes(modTime, s.thresholds[0]) > 0
}

// mayHaveNewerFile is exact for a file and for an excluded directory. Where the mtimes of an imported base do not tell,
// it reads every directory below entry that this host has not read before.
func (s *newerSearch) mayHaveNewerFile(ctx context.Context, entryPath string, entry *tree.Entry) (bool, error) {
	if !isDirectory(entry) {
		return entry.Type == tree.File && s.isNewer(entry.ModTime), nil
	}
	// A repository's objects, which the search leaves out, need not be read.
	if s.isNewer(entry.ModTime) || getRole(entryPath) == roleGit {
		return true, nil
	}
	config := s.plan.config
	if config.IsBaseImported && !s.plan.isOmitted(entryPath, entry) {
		imported, err := config.Reader.ResolvePath(ctx, *config.Base, entryPath)
		if err != nil {
			return false, err
		}
		if isDirectory(imported) {
			config.ReportProgress(1, 0)
			return imported.Ref.Digest != entry.Ref.Digest || s.isNewer(imported.ModTime), nil
		}
	}
	newest, err := config.Reader.FindNewestTime(ctx, entry, func() { config.ReportProgress(1, 0) })
	return s.isNewer(newest), err
}

func (s *newerSearch) addFile(entryPath string, entry *tree.Entry) error {
	if s.found[entryPath] != nil || s.plan.deferLaterEntry(entryPath, entry) {
		return nil
	}
	if isDirectory(entry) {
		s.directories[entryPath] = entry
		return nil
	}
	s.found[entryPath] = entry
	if s.editedPaths[entryPath] {
		return nil
	}
	s.copies.addFile(entryPath, entry)
	if view.CompareTimes(entry.ModTime, s.thresholds[len(s.thresholds)-1]) > 0 {
		s.newestBytes += entry.Ref.Size + blockBytes
	}
	if s.newestBytes > uint64(s.plan.maxCopyBytes) {
		return errTooManyNewerFiles
	}
	// The factor keeps the sorts of raiseThreshold rare.
	if s.copies.byteCount > 2*s.plan.maxCopyBytes {
		return s.raiseThreshold()
	}
	return nil
}

// raiseThreshold drops the oldest thresholds, and the files that only they need, until the copies fit.
func (s *newerSearch) raiseThreshold() error {
	if s.copies.inodeCount == 0 {
		return nil
	}
	spare, err := s.getSpareSpace()
	if err != nil || s.copies.fitsIn(spare) {
		return err
	}
	s.isExact = false
	oldestFirst := slices.SortedFunc(maps.Keys(s.found), func(a, b string) int {
		return view.CompareTimes(s.found[a].ModTime, s.found[b].ModTime)
	})
	for _, entryPath := range oldestFirst {
		modTime := s.found[entryPath].ModTime
		if s.copies.fitsIn(spare) && s.isNewer(modTime) {
			break
		}
		index, _ := slices.BinarySearchFunc(s.thresholds, modTime, view.CompareTimes)
		if index == len(s.thresholds) {
			return errTooManyNewerFiles
		}
		s.thresholds = s.thresholds[index:]
		if !s.editedPaths[entryPath] {
			s.copies.removeFile(entryPath, s.found[entryPath])
		}
		delete(s.found, entryPath)
	}
	return nil
}
