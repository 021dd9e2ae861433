package gitindex_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

// applyInPieces applies patch to reads of random lengths, which start and end inside every kind of field.
func applyInPieces(t *testing.T, patch *gitindex.Patch, data []byte) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	patched := bytes.Clone(data)
	for start := 0; start < len(patched); {
		end := min(start+1+random.IntN(50), len(patched))
		patch.Apply(patched[start:end], int64(start))
		start = end
	}
	whole, err := io.ReadAll(io.NewSectionReader(patch.NewReader(bytes.NewReader(data)), 0, int64(len(data))))
	require.NoError(t, err)
	require.Equal(t, whole, patched)
	return patched
}

func TestGitReadsAPatchedIndex(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		for _, options := range []string{"-c index.version=2", "-c index.version=4 -c index.threads=2"} {
			for _, format := range gitindex.ObjectFormats {
				worktree := t.TempDir()
				shell.Run(t, worktree,
					"git init -q --object-format="+format.Name+"; touch kept $(seq 200); git "+options+" add -A")
				path := filepath.Join(worktree, ".git/index")
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				original, err := openBytes(data)
				require.NoError(t, err)
				require.Equal(t, format.Name, original.Format.Name)

				// The first patch replaces stat data, and the second only its owner.
				for _, edit := range []func(*gitindex.Entry) error{func(entry *gitindex.Entry) error {
					if string(entry.Path) != "kept" {
						entry.Stat = gitindex.Stat{Device: gitindex.PortableDevice, Inode: 77}
					}
					return nil
				}, nil} {
					file, err := openBytes(data)
					require.NoError(t, err)
					require.True(t, file.IsEqualExceptStat(original))
					owner := gitindex.Owner{UID: 5, GID: 6}
					if edit == nil {
						owner.UID = 7
					}
					patch, err := file.NewPatch(owner, edit)
					require.NoError(t, err)
					data = applyInPieces(t, patch, data)
					require.NoError(t, os.WriteFile(path, data, 0o644))
					listing := shell.Run(t, worktree, "git fsck 2>/dev/null; git ls-files --debug")
					require.Equal(t, 200, strings.Count(listing, fmt.Sprintf("ino: 77\n  uid: %d\tgid: 6\n",
						owner.UID)))
				}

				shell.Run(t, worktree, "git update-index --chmod=+x kept")
				data, err = os.ReadFile(path)
				require.NoError(t, err)
				changed, err := openBytes(data)
				require.NoError(t, err)
				require.False(t, changed.IsEqualExceptStat(original))
			}
		}
	})
}

func TestDirtyEntriesAreThoseThatGitDistrusts(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		worktree := t.TempDir()
		// git encodes the bitmap with runs of both values, and with literal words.
		listing := shell.Run(t, worktree, `git init -q; git config core.fsmonitor 'printf "token\\0"; :'
			touch $(seq -w 999)
			git add -A; git update-index --fsmonitor-valid $(seq -w 999)
			git update-index --no-fsmonitor-valid 007 $(seq 300 600) 700
			git ls-files -f`)
		data, err := os.ReadFile(filepath.Join(worktree, ".git/index"))
		require.NoError(t, err)
		file, err := openBytes(data)
		require.NoError(t, err)
		isDirty, err := file.ReadDirtyEntries()
		require.NoError(t, err)
		require.Equal(t, 303, strings.Count(listing, "H "))
		for position, line := range strings.Split(listing, "\n") {
			require.Equal(t, line[0] == 'H', isDirty(position), line)
		}
	})
}
