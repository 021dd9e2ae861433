package patch_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gittest"
	"github.com/nuvola-labs/tine/internal/git/patch"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

type files = snapshottest.Files

var newFile = snapshottest.NewFile

func newExecutable(data string) snapshottest.File {
	return snapshottest.File{Type: tree.File, Mode: 0o755, Data: data}
}

func newSymlink(target string) snapshottest.File {
	return snapshottest.File{Type: tree.Symlink, Mode: 0o777, Data: target}
}

func buildSnapshots(t *testing.T, before, after files) (reader *snapshot.Reader, roots [2]tree.Entry) {
	packs := &snapshottest.Packs{}
	reader = snapshot.NewReader(packs, snapshot.ReaderConfig{})
	for index, content := range []files{before, after} {
		result, err := snapshot.Build(t.Context(), reader, content.GetChange(), snapshot.BuildConfig{
			Packs: packs.GetWriterConfig(),
		})
		require.NoError(t, err)
		roots[index] = result.Root
	}
	return reader, roots
}

func readDirectory(t *testing.T, root string) files {
	found := files{}
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		name := strings.TrimPrefix(path, root+"/")
		if target, err := os.Readlink(path); err == nil {
			found[name] = newSymlink(target)
			return nil
		}
		data, err := os.ReadFile(path)
		found[name] = snapshottest.File{Type: tree.File, Mode: uint32(info.Mode().Perm()), Data: string(data)}
		return err
	}))
	return found
}

// checkRoundTrip applies the patch with git, and then, if asked, in reverse.
func checkRoundTrip(t *testing.T, shell gittest.Shell, before, after files, checkReverse bool) {
	reader, roots := buildSnapshots(t, before, after)
	var output bytes.Buffer
	require.NoError(t, patch.Write(t.Context(), &output, reader, roots[0], roots[1]))
	directory := t.TempDir()
	worktree := filepath.Join(directory, "worktree")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "patch"), output.Bytes(), 0o644))
	require.NoError(t, localdir.Export(
		t.Context(), reader, roots[0], worktree, localdir.Retry{}, caller.Identity{}, func(int64, int64) {},
	))
	shell.Run(t, worktree, "umask 022; git apply ../patch")
	require.True(t, maps.Equal(after, readDirectory(t, worktree)), "patch:\n%.5000s", &output)
	if checkReverse {
		shell.Run(t, worktree, "umask 022; git apply --reverse ../patch")
		require.True(t, maps.Equal(before, readDirectory(t, worktree)), "patch:\n%.5000s", &output)
	}
}

func TestGitAppliesEveryKindOfChange(t *testing.T) {
	noise := make([]byte, 600_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	largeText := strings.Repeat("a line of text\n", patch.MaxTextSize/10)
	before := files{
		"edited":           newFile("1\n2\n3\n4\n5\n6\n7\n8\n9\n10\n11\n12\n"),
		"removed":          newFile("x\n"),
		"removed-empty":    newFile(""),
		"emptied":          newFile("x\n"),
		"filled":           newFile(""),
		"gains-newline":    newFile("x"),
		"loses-newline":    newFile("x\n"),
		"crlf":             newFile("a\r\nb\r\n"),
		"mode only":        newFile("x\n"),
		"mode-and-text":    newExecutable("x\n"),
		"link":             newSymlink("old"),
		"binary":           newFile(string(noise)),
		"removed-binary":   newFile("\x00"),
		"text-to-binary":   newFile("x\n"),
		"large":            newFile(largeText),
		"emptied-binary":   newFile("\x00"),
		"looks-like-patch": newFile("-- a\n++ b\n@@ -1 +1 @@\n"),
		"same":             newFile("x"),
	}
	after := files{
		"edited":           newFile("0\n1\n2\n3\n4\n5\n6\n7\n8\n9\n10\n12\n"),
		"new/deep/file":    newExecutable("x"),
		"added empty":      newFile(""),
		"emptied":          newFile(""),
		"filled":           newFile("x\n"),
		"gains-newline":    newFile("x\n"),
		"loses-newline":    newFile("x"),
		"crlf":             newFile("a\r\nc\r\n"),
		"mode only":        newExecutable("x\n"),
		"mode-and-text":    newFile("y\n"),
		"link":             newSymlink("../new"),
		"binary":           newFile(string(noise[7:])),
		"added binary":     newFile("\x00\x01"),
		"text-to-binary":   newFile("x\x00"),
		"large":            newFile(largeText + "x"),
		"emptied-binary":   newFile(""),
		"looks-like-patch": newFile("diff --git a b\n"),
		"same":             newFile("x"),
	}
	for _, name := range []string{
		"two words", "end ", "tab\t", "line\nbreak", `"quoted"`, `back\slash`, "é b/c", "\xff", "-dash",
	} {
		before["old/"+name] = newFile("1\n")
		after["old/"+name] = newFile("2\n")
		after["new/"+name] = newFile("")
	}
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) { checkRoundTrip(t, shell, before, after, true) })
}

func TestGitAppliesTypeChanges(t *testing.T) {
	before := files{
		"a":      newFile("x"),
		"b":      newSymlink("x"),
		"c/file": newFile("x"),
		"d":      newFile("x"),
		"e":      newSymlink("x"),
		"f/g/h":  newFile("x"),
	}
	after := files{
		"a":      newSymlink("x"),
		"b":      newFile("x"),
		"c":      newFile("x"),
		"d/file": newFile("x"),
		"e/file": newFile("x"),
		"f":      newSymlink("x"),
	}
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		checkRoundTrip(t, shell, before, after, false)
	})
}

func TestGitAppliesRandomEdits(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	before := files{}
	after := files{}
	for index := range 500 {
		var texts [2]string
		for range random.IntN(40) {
			line := fmt.Sprintln(random.IntN(1 + index%30))
			choice := random.IntN(12)
			for side := range texts {
				if choice != side {
					texts[side] += line
				}
			}
		}
		name := fmt.Sprint(index)
		before[name] = newFile(texts[0] + "end"[:random.IntN(2)])
		after[name] = newFile(texts[1] + "end"[:random.IntN(2)])
	}
	checkRoundTrip(t, gittest.Shell{}, before, after, true)
}

func TestUntrackableChangesAreLeftOut(t *testing.T) {
	reader, roots := buildSnapshots(t,
		files{".git/HEAD": newFile("1"), "file": newFile("x")},
		files{
			".git/HEAD": newFile("2"), "nested/.git": newFile("x"), "empty": {Type: tree.Directory, Mode: 0o755},
			"file": {Type: tree.File, Mode: 0o600, ModTime: tree.Timestamp{Seconds: 1}, Data: "x"},
		})
	var output bytes.Buffer
	require.NoError(t, patch.Write(t.Context(), &output, reader, roots[0], roots[1]))
	require.Empty(t, output.String())
}

func TestOutputErrorIsReported(t *testing.T) {
	reader, roots := buildSnapshots(t, files{}, files{"file": newFile("x")})
	failure := errors.New("disconnected")
	pipeReader, output := io.Pipe()
	require.NoError(t, pipeReader.CloseWithError(failure))
	require.ErrorIs(t, patch.Write(t.Context(), output, reader, roots[0], roots[1]), failure)
}
