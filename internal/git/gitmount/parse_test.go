package gitmount

import (
	"io"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

func FuzzParseRecord(f *testing.F) {
	f.Add(recordHeader + "\x00token\x00next\x00a\x00b/\x00")
	f.Fuzz(func(t *testing.T, data string) {
		if parsed := parseRecord(data); parsed != nil {
			change := parsed.encode()
			content, err := change.Open()
			require.NoError(t, err)
			encoded, err := io.ReadAll(io.NewSectionReader(content, 0, change.Size))
			require.NoError(t, err)
			require.Equal(t, data, string(encoded))
		}
	})
}

func TestMayDiffTree(t *testing.T) {
	for commandLine, expected := range map[string]bool{
		"git status --porcelain": false, "/usr/bin/git -C a -c b=c add -A": false, "git diff-files": false,
		"git diff": false, "git diff --stat=80 -U3 --no-ext-diff -- HEAD": false,
		"git diff HEAD": true, "git -C a diff --name-only main -- b": true, "git diff --branches": true,
		"git diff-index --quiet HEAD": true, "/usr/lib/git-core/git-diff HEAD": true, "git -C diff diff HEAD": true,
		"git submodule--helper summary": true, "wrapper status": true, "": true,
	} {
		require.Equal(t, expected, mayDiffTree(strings.Fields(commandLine)), commandLine)
	}
}

func TestIsFixedRelease(t *testing.T) {
	for agent, expected := range map[string]bool{"git/2.42.0": false, "git/2.43.0": true, "git/3.0.0": true,
		"git/2.9.1": false, "": false} {
		// Some of these paddings split the string between two reads.
		for padding := 256<<10 - 64; padding < 256<<10; padding++ {
			executable := strings.Repeat("\x00", padding) + ".git/config\x00" + agent + "\x00"
			require.Equal(t, expected, isFixedRelease(strings.NewReader(executable)), "%q after %d bytes", agent,
				padding)
		}
	}
}

// Stored indexes hold these values. With others, git would read every file of an earlier import.
func TestPredictedStatDataIsStable(t *testing.T) {
	var predictor StatPredictor
	entry := &tree.Entry{
		Name: "file", Type: tree.File, Mode: 0o644, ModTime: tree.Timestamp{Seconds: 5, Nanoseconds: 6},
		Ref: tree.Ref{Digest: object.Hash([]byte("content")), Size: 7},
	}
	modTime := gitindex.Time{Seconds: 5, Nanoseconds: 6}
	require.Equal(
		t, gitindex.Stat{ChangeTime: modTime, ModTime: modTime, Device: 0x74696e65, Inode: 0xe54bcb9f, Size: 7},
		predictor.Predict("a/b/", entry),
	)
}

func TestNormalizePaths(t *testing.T) {
	require.Equal(t,
		[]string{".gitignore", "a", "a.b", "a/", "a0", "n/" + placeholderName},
		normalizePaths([]string{
			"a0", "a/x/y", "a/", "a", "a.b", "a/x/", "a", ".git/index", ".git", ".gitignore", "n/.git/HEAD", "n/.git",
		}))
}

func FuzzDisabledLink(f *testing.F) {
	f.Add("/home/a b/topic/.git", uint64(7))
	f.Add("../../../../topic/.git", uint64(0))
	f.Add("/a/../../line\nbreak/.git", uint64(1<<63))
	f.Fuzz(func(t *testing.T, gitFile string, ownerID uint64) {
		cleanPath := path.Clean(gitFile)
		if !strings.HasSuffix(cleanPath, "/.git") || len(gitFile) > maxGitFileSize {
			return
		}
		content := worktreeLink{gitFile: gitFile, isDisabled: true, ownerID: ownerID}.encode()
		require.True(t, strings.HasPrefix(path.Clean(content), "/dev/null/"), content)
		link, isLink := parseLink(content)
		require.True(t, isLink)
		require.Equal(t, worktreeLink{gitFile: cleanPath, isDisabled: true, ownerID: ownerID}, link)
	})
}

func TestParseSubcommand(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"git -C worktree worktree remove a": "worktree remove a", "git commit -m worktree": "commit -m worktree",
		"git --git-dir a --work-tree=b -c c=d -p log": "log", "/bin/git-worktree list": "worktree list",
		"git-2.39 status": "status", "git -C": "", "tar worktree": "",
	} {
		name, following := parseSubcommand(strings.Fields(commandLine))
		require.Equal(t, expected, strings.Join(append([]string{name}, following...), " "), commandLine)
	}
}
