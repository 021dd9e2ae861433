package gitmount

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func readTestConfig(t *testing.T, text string) (*configSearch, error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config"), []byte(text), 0o600))
	worktree, err := os.Open(directory)
	require.NoError(t, err)
	defer closeFile(worktree)
	search := &configSearch{ctx: t.Context(), worktree: worktree}
	defer search.releaseSlot()
	return search, search.readFile("config", false)
}

func TestJobConfigIsBoundedByItsExpandedSize(t *testing.T) {
	const include = "[includeIf \"gitdir:/none\"]\npath = config\n"
	_, err := readTestConfig(t, "["+strings.Repeat("s", 500)+"]\n"+strings.Repeat("a\n", 50000)+include)
	require.ErrorIs(t, err, errcode.LimitExceeded)

	search, err := readTestConfig(t, "[core]\n"+strings.Repeat("a\n", 50000))
	require.Error(t, err)
	require.Less(t, len(search.settings), 1000)

	branches := strings.Repeat("[branch \"topic\"]\n\tremote = origin\n\tmerge = refs/heads/topic\n", 15000)
	search, err = readTestConfig(t, branches+"[core]\nfileMode = false\n")
	require.NoError(t, err)
	require.Len(t, search.settings, 1)
}

func TestSmallJobConfigWaitsForNoLargeOne(t *testing.T) {
	require.NoError(t, largeConfigSlots.Acquire(t.Context(), maxLargeConfigCount))
	defer largeConfigSlots.Release(maxLargeConfigCount)
	_, err := readTestConfig(t, "[core]\nfileMode = false\n")
	require.NoError(t, err)
}
