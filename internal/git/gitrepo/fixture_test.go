package gitrepo_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/git/gittest"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// trunk is a source repository and the workspace that imports it.
type trunk struct {
	*testing.T
	shell   gittest.Shell
	source  string
	packs   snapshottest.Packs
	request gitrepo.Request
}

func newTrunk(t *testing.T, shell gittest.Shell, initOptions string) *trunk {
	created := &trunk{T: t, shell: shell, source: gittest.CreateDirectory(t)}
	created.request = gitrepo.Request{
		Repository: created.source,
		Reader:     snapshot.NewReader(&created.packs, snapshot.ReaderConfig{}),
	}
	created.run("git init -q -b main " + initOptions)
	return created
}

func (t *trunk) run(script string) string {
	t.Helper()
	return t.shell.Run(t, t.source, script)
}

// commit commits what script leaves in the source's worktree, and returns the commit's ID.
func (t *trunk) commit(script string) string {
	t.Helper()
	return t.run(script + "\ngit add -A; git commit -q --allow-empty -m change; git rev-parse HEAD")
}

// tryImport reports whether the head moved.
func (t *trunk) tryImport(revision string, force bool) (bool, error) {
	request := t.request
	request.Revision = revision
	request.Force = force
	request.ScratchDirectory = gittest.CreateDirectory(t.T)
	defer func() { require.Empty(t, t.shell.Run(t, request.ScratchDirectory, "ls -A")) }()
	prepared, err := gitrepo.Prepare(t.Context(), request)
	if err != nil {
		return false, err
	}
	defer func() { require.NoError(t, prepared.Close()) }()
	if prepared.IsNoOp {
		return false, nil
	}
	result, err := snapshot.Build(t.Context(), request.Reader, prepared.Changes, snapshot.BuildConfig{
		Head:  request.Head,
		Packs: t.packs.GetWriterConfig(),
	})
	if err == nil {
		t.request.Head = &result.Root
		t.request.HeadCommit = prepared.Commit
	}
	return err == nil, err
}

func (t *trunk) importRevision(revision string, force bool) {
	t.Helper()
	hasMoved, err := t.tryImport(revision, force)
	require.NoError(t, err)
	require.True(t, hasMoved)
}

func (t *trunk) readFiles() snapshottest.Files {
	files, err := snapshottest.ReadFiles(t.Context(), t.request.Reader, *t.request.Head)
	require.NoError(t, err)
	return files
}

func (t *trunk) export() string {
	directory := filepath.Join(t.TempDir(), "export")
	require.NoError(t, localdir.Export(
		t.Context(), t.request.Reader, *t.request.Head, directory, localdir.Retry{}, caller.Identity{},
		func(int64, int64) {},
	))
	return directory
}

// verifyHead checks the head's files against git's own checkout, and its .git with git. It returns an export.
func (t *trunk) verifyHead() string {
	t.Helper()
	exported := t.export()
	output := t.shell.Run(t, exported, `exec 2>&1
		git fsck --full --no-progress --unreachable
		git rev-parse HEAD
		git ls-files --stage >../imported; `+
		`git ls-tree -r --format='%(objectmode) %(objectname) 0%x09%(path)' HEAD | diff - ../imported
		git clone -q . ../expected; diff -r --no-dereference -x .git . ../expected
		git status --porcelain --ignored`)
	require.Equal(t, t.request.HeadCommit, output)
	return exported
}
