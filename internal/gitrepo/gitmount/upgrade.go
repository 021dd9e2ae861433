package gitmount

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/gitrepo/gitindex"
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/tree"
)

// These identify the hook that release 0.1.0 imported. It waits for a socket that no daemon creates, and then fails.
const (
	socketHookDigest = "d708800c63fd129d35428fc0aa7a67c651198dcd55b25ca0d5a5d35824b372ff"
	socketHookSize   = 1400
)

// paddedHook is what a mount shows in its place.
var paddedHook = Hook + strings.Repeat("\n", socketHookSize-len(Hook))

func isSocketHook(file tree.Ref) bool { return hex.EncodeToString(file.Digest[:]) == socketHookDigest }

// replaceSocketHook overwrites that hook if a restore of target has put it into the mount without passing the Filter.
func (m *Monitor) replaceSocketHook(ctx context.Context, target tree.Entry) error {
	stored, err := m.config.Reader.ResolvePath(ctx, target, hookPath)
	if err != nil || stored == nil || !isSocketHook(stored.Ref) {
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
	_, err = hook.WriteString(paddedHook)
	return errors.Join(err, hook.Close())
}

// fillBlankStatData prepares an index that release 0.1.0 imported for a git command whose hook is going to fail.
// Its entries have no stat data, so without the fsmonitor `git diff-index` would list every file as modified.
func (a *attachment) fillBlankStatData(processID int, arguments []string) error {
	if !isGit(arguments) || !mayDiffTree(arguments) {
		return nil
	}
	config := &a.monitor.config
	hook, err := config.Reader.ResolvePath(a.ctx, config.Base, hookPath)
	// A checkpoint may have saved paddedHook, which has the same size.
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
