package gitmount

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// socketHookSize is that of the hook of release 0.1.0, which waits for a socket that no daemon creates.
const socketHookSize = 1400

// oldHookDigests identify the hook of 0.1.0, that of 0.2.0 and 0.3.0, and what those showed in place of the first.
var oldHookDigests = []string{
	"d708800c63fd129d35428fc0aa7a67c651198dcd55b25ca0d5a5d35824b372ff",
	"103ba81913c72c98fad95b9bcbda68d33c60899d313b81f30cb8d7cf1069315a",
	"886233ba1087380cfec6592d56aa4d85a3730158c91db0603ca8f558590a8d5c",
}

func isOldHook(file tree.Ref) bool {
	return slices.Contains(oldHookDigests, hex.EncodeToString(file.Digest[:]))
}

// padHook returns what a mount shows in place of an old hook: Hook without its comments, at the same size.
func padHook(old tree.Ref) string {
	code := Hook[strings.Index(Hook, "\nexec ")+1:]
	return code + strings.Repeat("\n", int(old.Size)-len(code))
}

// replaceOldHook overwrites such a hook if a restore of target has put it into the mount without passing the Filter.
func (m *Monitor) replaceOldHook(ctx context.Context, target tree.Entry) error {
	stored, err := m.config.Reader.ResolvePath(ctx, target, hookPath)
	if err != nil || stored == nil || !isOldHook(stored.Ref) {
		return err
	}
	root, err := m.config.OpenRoot()
	if err != nil {
		return err
	}
	defer closeFile(root)
	shown, err := openBeneath(root, hookPath, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer closeFile(shown)
	content, err := io.ReadAll(io.LimitReader(shown, socketHookSize+1))
	if err != nil || object.Hash(content) != stored.Ref.Digest {
		return err
	}
	hook, err := openBeneath(root, hookPath, unix.O_WRONLY)
	if err != nil {
		return err
	}
	_, err = hook.WriteString(padHook(stored.Ref))
	return errors.Join(err, hook.Close())
}

// fillBlankStatData prepares an index that release 0.1.0 imported for a git command that is going to get trivialReply.
// Its entries have no stat data, so without the fsmonitor `git diff-index` would list every file as modified.
func (a *attachment) fillBlankStatData(processID int, arguments []string) error {
	if !isGit(arguments) || !mayDiffTree(arguments) {
		return nil
	}
	config := &a.monitor.config
	hook, err := config.Reader.ResolvePath(a.ctx, config.Base, hookPath)
	// A checkpoint may have saved the result of padHook, which has the same size.
	if err != nil || hook == nil || hook.Ref.Size != socketHookSize || !hasTreeDiffBug(processID, arguments) {
		return err
	}
	return a.editIndex(runUnguarded, func(index *openIndex) (func(*os.File) error, error) {
		patch, err := a.planBlankStatData(index)
		if err != nil || patch == nil || patch.IsEmpty() {
			return nil, err
		}
		return copyFrom(io.NewSectionReader(patch.NewReader(index.content), 0, index.stat.Size)), nil
	})
}

// planBlankStatData gives the base's stat data to each blank entry that the fsmonitor would declare unchanged.
// It returns nil if those are unknown.
func (a *attachment) planBlankStatData(index *openIndex) (*gitindex.Patch, error) {
	token, err := index.ReadToken()
	if err != nil {
		return nil, err
	}
	isDirty, err := index.ReadDirtyEntries()
	if err != nil {
		return nil, err
	}
	changes, err := a.monitor.listChangesSinceHead(a.ctx, token)
	if err != nil || !changes.isKnown {
		return nil, err
	}
	changed := newPathSet(changes.paths)
	config := &a.monitor.config
	var predictor StatPredictor
	position := -1
	return index.NewPatch(config.Owner, func(entry *gitindex.Entry) (err error) {
		position++
		if entry.Stat == (gitindex.Stat{}) && !isDirty(position) && !changed.covers(entry.Path) {
			path := string(entry.Path)
			entry.Stat, err = predictor.predictStored(a.ctx, config.Reader, config.Base, path, path)
		}
		return err
	})
}
