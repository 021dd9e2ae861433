package gitmount

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// indexSaver makes the stat data in a captured index portable, so that it is valid in the checkpoint's forks.
// An entry that git has refreshed has the inode number and ctime of a file in the layer, which no fork has.
//
// It observes the build of the worktree, and then edits the index, which the build reads last.
type indexSaver struct {
	*MonitorConfig
	ctx   context.Context
	build snapshot.BuildConfig
	// movedDirectories covers the snapshot files that are at another path than that of their inode number.
	movedDirectories pathSet

	// built holds the stat data of the files that the build has read, and origins where its directories came from.
	built   map[string]gitindex.Stat
	origins map[string]snapshot.Origin
	// predictor is used by the build's reports, and after those by editEntry.
	predictor StatPredictor
	// root is nil if the mount cannot be opened.
	root *os.File
}

func (m *Monitor) newIndexSaver(ctx context.Context, config snapshot.BuildConfig, root snapshot.Origin) *indexSaver {
	saver := &indexSaver{
		MonitorConfig: &m.config, ctx: ctx, build: config, movedDirectories: pathSet{},
		built: map[string]gitindex.Stat{}, origins: map[string]snapshot.Origin{"": root},
	}
	paths, _ := m.listLayerPaths(ctx) // Without them, forks read the moved files once.
	for _, path := range paths {
		if strings.HasSuffix(path, "/") {
			saver.movedDirectories[path] = true
		}
	}
	return saver
}

// observe makes the build report change, which is in the directory at prefix, and everything below it.
func (s *indexSaver) observe(prefix string, change *snapshot.Change) {
	switch {
	case change.Deleted || change.IsExcluded:
	case change.Type != tree.Directory:
		change.ReportEntry = func(entry *tree.Entry) error {
			s.built[prefix+entry.Name] = s.predictor.Predict(prefix, entry)
			return nil
		}
	default:
		inner := prefix + change.Name + "/"
		if change.Origin.Kind != snapshot.FromParent {
			s.origins[inner] = change.Origin
		}
		*change = editListing(*change, func(children []snapshot.Change) ([]snapshot.Change, error) {
			for index := range children {
				s.observe(inner, &children[index])
			}
			return children, nil
		})
	}
}

// editedContent is a captured file with other bytes.
type editedContent struct {
	io.ReaderAt
	io.Closer
}

// editIndex makes index, the captured .git/index, open the portable form. One that cannot be parsed is saved as it is.
func (s *indexSaver) editIndex(index *snapshot.Change) {
	open := index.Open
	size := index.Size
	index.Open = func() (snapshot.Content, error) {
		content, err := open()
		if err != nil {
			return nil, err
		}
		patch, err := s.computePatch(content, size)
		switch {
		case err == nil:
			return editedContent{patch.NewReader(content), content}, nil
		case errors.Is(err, gitindex.ErrUnsupported), errors.Is(err, io.EOF): // The build reports a file that shrank.
			return content, nil
		default:
			return nil, errors.Join(err, content.Close())
		}
	}
}

func (s *indexSaver) computePatch(content io.ReaderAt, size int64) (*gitindex.Patch, error) {
	index, err := gitindex.Open(content, size)
	if err != nil {
		return nil, err
	}
	s.root, err = s.OpenRoot()
	if err == nil {
		defer closeFile(s.root)
	}
	return index.NewPatch(gitindex.Owner{}, s.editEntry)
}

// editEntry gives an entry the stat data of the fork's file if git would take the mount's file as unchanged.
// The index keeps its mtime, so git in the fork still reads a file that was as new as the index.
func (s *indexSaver) editEntry(entry *gitindex.Entry) error {
	if entry.Stat.ModTime == (gitindex.Time{}) || (entry.Stat.IsPortable() && !s.movedDirectories.covers(entry.Path)) {
		return nil
	}
	path := string(entry.Path)
	saved := s.predict(path)
	modTime := tree.Timestamp{Seconds: int64(entry.Stat.ModTime.Seconds), Nanoseconds: entry.Stat.ModTime.Nanoseconds}
	switch {
	case saved.ModTime != convertTime(s.GetStoredTime(modTime)) || saved.Size != entry.Stat.Size:
	case saved.IsSameVersion(entry.Stat):
		// Another owner is that of a user namespace, and is right as it is for forks in such a namespace.
		if entry.Stat.Owner == s.Owner {
			entry.Stat = saved
		}
	case s.root != nil && !s.IsOmitted(path, false):
		// The capture lies between git's lstat and this one, so equal results show that it holds the same version.
		if live, err := readLiveStat(s.root, path); err == nil && live.IsSameVersion(entry.Stat) {
			entry.Stat = saved
		}
	}
	return s.ctx.Err()
}

// predict returns the stat data that path has in the checkpoint's forks, or the zero value if that is unknown.
func (s *indexSaver) predict(path string) gitindex.Stat {
	if stat, isBuilt := s.built[path]; isBuilt {
		return stat
	}
	prefix := getPrefix(path)
	origin, hasOrigin := s.origins[prefix]
	for !hasOrigin {
		prefix = getPrefix(prefix[:len(prefix)-1])
		origin, hasOrigin = s.origins[prefix]
	}
	source := getOriginRoot(origin, s.build)
	if source == nil {
		return gitindex.Stat{}
	}
	// A checkpoint needs no read of its head for the sake of stat data, so this does not wait for a store that is down.
	reader := s.Reader.WithRetryTimeout(0)
	sourcePath := snapshot.JoinPath(origin.Path, path[len(prefix):])
	stat, _ := s.predictor.predictStored(s.ctx, reader, *source, sourcePath, path)
	return stat
}

// ignoreStatData makes index, the captured .git/index, open the head's if they differ only in stat data.
func ignoreStatData(ctx context.Context, reader *snapshot.Reader, head tree.Entry, index *snapshot.Change) error {
	saved, err := openStoredIndex(ctx, reader, head)
	if errors.Is(err, gitindex.ErrUnsupported) {
		return nil
	} else if err != nil || saved.content.Size() != index.Size {
		return err
	}
	open := index.Open
	index.Open = func() (snapshot.Content, error) {
		content, err := open()
		if err != nil {
			return nil, err
		}
		captured, err := gitindex.Open(content, saved.content.Size())
		if err != nil || !captured.IsEqualExceptStat(saved.File) {
			return content, nil //nolint:nilerr // The preview reads the same file, and reports any error in doing so.
		}
		return editedContent{saved.content, content}, nil
	}
	return nil
}
