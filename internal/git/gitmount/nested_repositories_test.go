package gitmount

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestUnreadableNestedPathHidesNoOtherWatchedPath(t *testing.T) {
	t.Parallel()
	var packs snapshottest.Packs
	newReader := func() *snapshot.Reader { return snapshot.NewReader(&packs, snapshot.ReaderConfig{}) }
	directory := snapshottest.File{Type: tree.Directory, Mode: 0o755}
	vendor := snapshottest.Files{"": directory, "vendor": directory, "vendor/file": snapshottest.NewFile("text")}
	base, err := snapshot.Build(t.Context(), newReader(), vendor.GetChange(),
		snapshot.BuildConfig{Packs: packs.GetWriterConfig()})
	require.NoError(t, err)
	edits := snapshottest.Files{"": directory, "lib": directory}
	for _, path := range []string{".git", ".git/worktrees", "lib/.git", "lib/.git/worktrees"} {
		edits[path] = directory
	}
	for path, file := range vendor {
		edits[path] = file
	}
	head, err := snapshot.Build(t.Context(), newReader(), edits.GetChange(),
		snapshot.BuildConfig{Packs: packs.GetWriterConfig(), Head: &base.Root})
	require.NoError(t, err)
	packs.Delete(base.Root.Ref.Locator.Pack)

	interceptor := NewInterceptor(slog.New(slog.DiscardHandler), "")
	defer interceptor.Close()
	interceptor.rememberWorktreeList("vendor/.git/worktrees/topic")
	interceptor.rememberWorktreeList("lib/.git/worktrees/topic")
	var watchedPaths []string
	err = interceptor.FindWatchedPaths(t.Context(), newReader(), head.Root, head.Root, func(path string) error {
		watchedPaths = append(watchedPaths, path)
		return nil
	})
	require.Error(t, err)
	require.Equal(t, []string{worktreesPath, "lib/.git/worktrees"}, watchedPaths)
}
