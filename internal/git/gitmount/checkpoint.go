package gitmount

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// PrepareCheckpoint returns captured changes with an up-to-date record, and with portable stat data in the index.
// Call it after the capture. config is what Build will get.
func (m *Monitor) PrepareCheckpoint(
	ctx context.Context, changes snapshot.Change, config snapshot.BuildConfig,
) snapshot.Change {
	reader := m.config.Reader
	changes = m.IsolateLinkedWorktrees(ctx, changes)
	return editGitFiles(ctx, reader, changes, config, func(children, files []snapshot.Change) (*record, error) {
		updated, err := m.updateRecord(ctx, files, config.Head != nil)
		index := findCapturedIndex(files)
		if err != nil || index == nil {
			return updated, err
		}
		isImported, err := m.willBeImported(ctx, config, children, files)
		if err != nil || !isImported {
			return updated, err
		}
		saver := m.newIndexSaver(ctx, config, changes.Origin)
		saver.editIndex(index)
		for position := range children {
			if child := &children[position]; child.Name == gitDirectoryName {
				child.IsLast = true
			} else {
				saver.observe("", child)
			}
		}
		return updated, nil
	})
}

// willBeImported is IsImported for the result of a build. children and files are the changes in the root and in .git.
func (m *Monitor) willBeImported(
	ctx context.Context, config snapshot.BuildConfig, children, files []snapshot.Change,
) (bool, error) {
	if change := findChange(files, ConfigFileName); change != nil && change.Type == tree.File {
		return true, nil
	}
	if config.Head == nil || findChange(children, gitDirectoryName).Origin.Kind == snapshot.FromBase {
		return IsImported(ctx, m.config.Reader, m.config.Base)
	}
	return IsImported(ctx, m.config.Reader, *config.Head)
}

// PrepareComparison returns captured changes in which what PrepareCheckpoint edits does not count as an unsaved change.
// config is what Preview will get, and must have a head.
func PrepareComparison(
	ctx context.Context, reader *snapshot.Reader, changes snapshot.Change, config snapshot.BuildConfig,
) snapshot.Change {
	return editGitFiles(ctx, reader, changes, config, func(_, files []snapshot.Change) (*record, error) {
		if index := findCapturedIndex(files); index != nil {
			if err := ignoreStatData(ctx, reader, *config.Head, index); err != nil {
				return nil, err
			}
		}
		return readRecord(ctx, reader, *config.Head)
	})
}

// findCapturedIndex returns nil unless the changes of .git have content for the index.
func findCapturedIndex(files []snapshot.Change) *snapshot.Change {
	index := findChange(files, indexFileName)
	if index == nil || index.Type != tree.File || index.IsExcluded || index.Open == nil {
		return nil
	}
	return index
}

// RemoveRecord returns the complete listing of a directory without its record, which is only true of the snapshot
// that the directory was once exported or mounted from.
func RemoveRecord(listing snapshot.Change) snapshot.Change {
	return editListing(listing, func(children []snapshot.Change) ([]snapshot.Change, error) {
		if git := findChange(children, gitDirectoryName); git != nil && git.Type == tree.Directory {
			*git = editListing(*git, func(files []snapshot.Change) ([]snapshot.Change, error) {
				return setChange(files, noRecord), nil
			})
		}
		return children, nil
	})
}

// ExtendRecord returns changes, which apply to head and leave its .git alone, with changedPaths added to head's record.
// Those have the form of a ChangeLog.
func ExtendRecord(
	ctx context.Context, reader *snapshot.Reader, head tree.Entry, changes snapshot.Change, changedPaths []string,
) snapshot.Change {
	config := snapshot.BuildConfig{Head: &head}
	return editGitFiles(ctx, reader, changes, config, func(_, _ []snapshot.Change) (*record, error) {
		saved, err := readRecord(ctx, reader, head)
		if saved != nil {
			saved.paths = normalizePaths(append(saved.paths, changedPaths...))
		}
		return saved, err
	})
}

// IsOnlyRecordChanged reports whether head has a record, and built differs from it in nothing else.
// A snapshot that cannot be read counts as different.
func IsOnlyRecordChanged(ctx context.Context, reader *snapshot.Reader, head, built tree.Entry) bool {
	if entry, _ := reader.ResolvePath(ctx, head, RecordPath); entry == nil {
		return false
	}
	errDifferent := errors.New("the snapshots differ")
	err := reader.Diff(ctx, head, built, func(difference snapshot.Difference) error {
		before := difference.Old
		after := difference.New
		switch {
		case difference.Path == RecordPath:
			return fs.SkipDir
		case (difference.Path == "" || difference.Path == gitDirectoryName) && before != nil && after != nil &&
			before.Type == tree.Directory && after.Type == tree.Directory && before.Mode == after.Mode &&
			before.ModTime == after.ModTime:
			return nil
		default:
			return errDifferent
		}
	})
	return err == nil
}

// editGitFiles lets edit modify the changes in the root directory and in its .git, and gives .git the returned record.
// It does nothing if the snapshot will have no such directory.
func editGitFiles(
	ctx context.Context, reader *snapshot.Reader, root snapshot.Change, config snapshot.BuildConfig,
	edit func(children, files []snapshot.Change) (*record, error),
) snapshot.Change {
	return editListing(root, func(children []snapshot.Change) (_ []snapshot.Change, err error) {
		if git := findChange(children, gitDirectoryName); git == nil {
			children, err = appendUnchangedGitDirectory(ctx, reader, children, root.Origin, config)
		} else if git.IsExcluded && git.Type == tree.Directory {
			err = resolveExcludedGitDirectory(ctx, reader, git, config)
		}
		if err != nil {
			return nil, err
		}
		git := findChange(children, gitDirectoryName)
		if git == nil || git.Type != tree.Directory || git.IsExcluded {
			return children, nil
		}
		files, err := listChanges(git.List)
		if err != nil {
			return nil, err
		}
		updated, err := edit(children, files)
		git.List = func() ([]snapshot.Change, error) { return setChange(files, updated.encode()), nil }
		return children, err
	})
}

// getOriginRoot returns the snapshot that origin names, or nil. It takes FromParent as that of the root directory.
func getOriginRoot(origin snapshot.Origin, config snapshot.BuildConfig) *tree.Entry {
	switch origin.Kind {
	case snapshot.FromNothing:
		return nil
	case snapshot.FromBase:
		return config.Base
	default:
		return config.Head
	}
}

// resolveExcludedGitDirectory replaces git by the .git that the head has, if any. That stays as it was saved, but its
// record must still follow the other files.
func resolveExcludedGitDirectory(
	ctx context.Context, reader *snapshot.Reader, git *snapshot.Change, config snapshot.BuildConfig,
) error {
	root := snapshot.Origin{Kind: snapshot.FromHead}
	if config.Head == nil {
		root.Kind = snapshot.FromBase
	}
	saved, err := appendUnchangedGitDirectory(ctx, reader, nil, root, config)
	if len(saved) > 0 {
		*git = saved[0]
		git.Origin = snapshot.Origin{Kind: root.Kind, Path: gitDirectoryName}
	}
	return err
}

// appendUnchangedGitDirectory lists the .git that the root's origin has, if any, since its record must change too.
func appendUnchangedGitDirectory(
	ctx context.Context, reader *snapshot.Reader, children []snapshot.Change,
	origin snapshot.Origin, config snapshot.BuildConfig,
) ([]snapshot.Change, error) {
	source := getOriginRoot(origin, config)
	if source == nil {
		return children, nil
	}
	entry, err := reader.ResolvePath(ctx, *source, snapshot.JoinPath(origin.Path, gitDirectoryName))
	if err != nil || entry == nil || entry.Type != tree.Directory {
		return children, err
	}
	return append(children, snapshot.Change{
		Name:    entry.Name,
		Type:    entry.Type,
		Mode:    entry.Mode,
		ModTime: entry.ModTime,
	}), nil
}

// updateRecord returns the record for the token in the captured index, or nil. Any token gives a true record;
// a wrong guess costs a fork time only. A build that does not need the head, such as a rescue, may follow its loss.
func (m *Monitor) updateRecord(ctx context.Context, gitChanges []snapshot.Change, needsHead bool) (*record, error) {
	saved, err := m.readHeadRecord(ctx)
	if err != nil && needsHead {
		return nil, err
	}
	var token string
	if index := findCapturedIndex(gitChanges); index != nil {
		token = readCapturedToken(index)
	} else if saved != nil {
		token = saved.token
	}
	if token == "" {
		return nil, nil
	}
	changes, err := m.listChangesSince(ctx, token, saved, m.restored.Load())
	if err != nil {
		m.config.Logger.WarnContext(
			ctx, "cannot list the changes for git; forks of this checkpoint will examine every file", "error", err,
		)
	}
	switch {
	case err != nil || !changes.isKnown:
		return nil, ctx.Err()
	case saved != nil && saved.token == token && slices.Equal(saved.paths, changes.paths):
		return saved, nil
	default:
		return &record{token: token, nextToken: changes.nextToken, paths: changes.paths}, nil
	}
}

// readCapturedToken returns "" if there is none. Build reads the same file, and reports any error in doing so.
func readCapturedToken(index *snapshot.Change) string {
	content, err := index.Open()
	if err != nil {
		return ""
	}
	defer content.Close()
	file, err := gitindex.Open(content, index.Size)
	if err != nil {
		return ""
	}
	token, _ := file.ReadToken()
	return token
}

// editListing returns directory with its listing passed through edit, which gets a copy.
func editListing(directory snapshot.Change, edit func([]snapshot.Change) ([]snapshot.Change, error)) snapshot.Change {
	list := directory.List
	directory.List = func() ([]snapshot.Change, error) {
		children, err := listChanges(list)
		if err != nil {
			return nil, err
		}
		return edit(children)
	}
	return directory
}

// listChanges returns a copy of what list, which may be nil, returns.
func listChanges(list func() ([]snapshot.Change, error)) ([]snapshot.Change, error) {
	if list == nil {
		return nil, nil
	}
	children, err := list()
	return slices.Clone(children), err
}

// findChange returns the change of name, or nil. The change of a deleted name has no type.
func findChange(changes []snapshot.Change, name string) *snapshot.Change {
	index := slices.IndexFunc(changes, func(change snapshot.Change) bool { return change.Name == name })
	if index < 0 {
		return nil
	}
	if changes[index].Deleted {
		changes[index].Type = 0
	}
	return &changes[index]
}

func setChange(changes []snapshot.Change, replacement snapshot.Change) []snapshot.Change {
	if existing := findChange(changes, replacement.Name); existing != nil {
		*existing = replacement
		return changes
	}
	return append(changes, replacement)
}
