package gitindex_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func openBytes(data []byte) (*gitindex.File, error) {
	return gitindex.Open(bytes.NewReader(data), int64(len(data)))
}

func listEntries(file *gitindex.File) (string, error) {
	var listing strings.Builder
	scanner := file.NewScanner()
	for scanner.Scan() {
		fmt.Fprintf(&listing, "%06o %x 0\t%s\n", scanner.Entry.Mode, scanner.Entry.ObjectID, scanner.Entry.Path)
	}
	return strings.TrimSuffix(listing.String(), "\n"), scanner.Err()
}

func relocate(t *testing.T, file *gitindex.File, worktree string) ([]byte, error) {
	output, err := os.Create(filepath.Join(t.TempDir(), "index"))
	require.NoError(t, err)
	err = file.WriteRelocated(t.Context(), output, worktree)
	require.NoError(t, output.Close())
	if err != nil {
		return nil, err
	}
	return os.ReadFile(output.Name())
}

func TestIndexThatGitWrote(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		for index, format := range gitindex.ObjectFormats {
			version := []string{"3", "4"}[index]
			worktree := t.TempDir()
			// The index exceeds the scanner's buffer, and has extended flags and a path too long for the flags.
			expected := shell.Run(t, worktree, `git init -q --object-format=`+format.Name+`
				printf '[index]\nversion=`+version+`\nthreads=4\n' >>.git/config
				printf '[core]\nuntrackedCache=true\nfsmonitorHookVersion=2\n' >>.git/config
				git config core.fsmonitor 'printf "token\\0"; :'; `+
				`mkdir -p a/b untracked; touch a/b/c untracked/x later; git add a; git add -N later
				long=$(printf %0200d 0); blob=$(git hash-object -w later)
				{ seq -f "100644 $blob	z/%g$long" 90000; `+
				`echo "100755 $blob	y$(seq -s / 2000)"; } | git update-index --index-info
				git status >/dev/null 2>&1; git ls-files --stage`)
			data, err := os.ReadFile(filepath.Join(worktree, ".git/index"))
			require.NoError(t, err)
			file, err := openBytes(data)
			require.NoError(t, err)

			listing, err := listEntries(file)
			require.NoError(t, err)
			require.True(t, listing == expected, "the entries differ from those of git ls-files")
			token, err := file.ReadToken()
			require.NoError(t, err)
			require.Equal(t, "token", token)
			var prefixes []string
			require.NoError(t, file.VisitCachedDirectories(func(prefix []byte) error {
				prefixes = append(prefixes, string(prefix))
				return nil
			}))
			require.Equal(t, []string{"", "a/", "a/b/", "untracked/"}, prefixes)

			moved, err := relocate(t, file, "/"+strings.Repeat("long", 100))
			require.NoError(t, err)
			movedFile, err := openBytes(moved)
			require.NoError(t, err)
			for candidate, isExpected := range map[*gitindex.File]bool{file: true, movedFile: false} {
				hasLocation, err := candidate.HasLocation(worktree)
				require.NoError(t, err)
				require.Equal(t, isExpected, hasLocation)
			}
			restored, err := relocate(t, movedFile, worktree)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, restored), "relocating back gives other bytes than git wrote")
		}
	})
}

func TestSplitIndexIsNotTakenForAllEntries(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		worktree := t.TempDir()
		shell.Run(t, worktree, `git init -q; printf '[index]\nversion=4\nrecordEndOfIndexEntries=true\n' >>.git/config
			touch file; git add file; git update-index --split-index`)
		data, err := os.ReadFile(filepath.Join(worktree, ".git/index"))
		require.NoError(t, err)
		file, err := openBytes(data)
		if err == nil {
			_, err = listEntries(file)
		}
		require.ErrorIs(t, err, gitindex.ErrUnsupported)
	})
}

func FuzzReadIndex(f *testing.F) {
	output, err := os.Create(filepath.Join(f.TempDir(), "index"))
	require.NoError(f, err)
	objectID := strings.Repeat("x", 20)
	writer := gitindex.NewWriter(output, gitindex.ObjectFormats[0])
	for _, path := range []string{"a/.gitignore", "a/b"} {
		require.NoError(f, writer.Add(gitindex.Entry{Path: []byte(path), Mode: gitindex.ModeFile,
			ObjectID: []byte(objectID), Stat: gitindex.Stat{Device: gitindex.PortableDevice}}))
	}
	child := &gitindex.Directory{Name: "a", ObjectID: objectID, EntryCount: 2}
	root := &gitindex.Directory{ObjectID: objectID, EntryCount: 2, Children: []*gitindex.Directory{child}}
	_, err = writer.WriteExtensions(gitindex.Caches{Root: root, Token: "token"})
	require.NoError(f, errors.Join(err, writer.WriteChecksum(), output.Close()))
	seed, err := os.ReadFile(output.Name())
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := openBytes(data)
		if err != nil {
			return
		}
		_, _ = listEntries(file)
		_, _ = file.ReadCacheTree()
		_, _ = file.ReadDirtyEntries()
		if patch, err := file.NewPatch(gitindex.Owner{UID: 1, GID: 2}, nil); err == nil {
			patched, err := gitindex.Open(patch.NewReader(bytes.NewReader(data)), int64(len(data)))
			require.NoError(t, err)
			require.True(t, patched.IsEqualExceptStat(file))
		}
		_ = file.VisitCachedDirectories(func([]byte) error { return nil })
		offsets, _ := file.FindCachedStats(func([]byte, gitindex.Stat) bool { return true })
		for _, offset := range offsets {
			require.Less(t, offset, int64(len(data)))
		}
		token, _ := file.ReadToken()
		if moved, err := relocate(t, file, "/worktree"); err == nil {
			file, err = openBytes(moved)
			require.NoError(t, err)
			movedToken, _ := file.ReadToken()
			require.Equal(t, token, movedToken)
		}
	})
}
