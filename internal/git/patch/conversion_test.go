package patch_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gittest"
	"github.com/nuvola-labs/tine/internal/git/patch"
)

func TestPatchOfConvertedFilesGivesTheNextCheckout(t *testing.T) {
	t.Parallel()
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		directory := t.TempDir()
		shell.Run(t, directory, `git init -q source; cd source; mkdir -p 'a b/deep'
			encodings='UTF-16 UTF-16LE UTF-32BE ISO-8859-1'
			for encoding in $encodings; do echo "*.$encoding working-tree-encoding=$encoding"; done >.gitattributes
			printf '%s\n' '[attr]dos eol=crlf' '*.csv dos' '*.auto text=auto dos' '"a b/**/*.c" ident' >>.gitattributes
			echo 'plain.c !ident' >'a b/.gitattributes'
			for version in old new; do
				for encoding in $encodings; do for name in edited $version; do
					printf '\303\251\n%s\n' $version | iconv -f UTF-8 -t $encoding >$name.$encoding; done; done
				printf '$Id: x $\n%s\n' $version | tee 'a b/deep/a.c' >'a b/plain.c'
				printf '$Id: %s $\n' $version >'a b/deep/same.c'
				{ seq 700000; echo $version; } | tee large.csv >large.auto
				echo $version >small.csv; printf '\0\r\n%s' $version >binary.auto
				git add -A 2>/dev/null; git commit -qm $version; git checkout-index -a --prefix ../$version/
			done; git clone -qn . ../clone; git -C ../clone checkout -q HEAD^`)
		after := readDirectory(t, directory+"/new")
		after["a b/deep/same.c"] = newFile("$Id: only the expansion differs $\n")
		reader, roots := buildSnapshots(t, readDirectory(t, directory+"/old"), after)
		var output strings.Builder
		require.NoError(t, patch.Write(t.Context(), &output, reader, roots[0], roots[1]))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "patch"), []byte(output.String()), 0o644))
		shell.Run(t, directory, `git -C clone apply ../patch; diff -rq -x .git clone new
			git -C clone apply --reverse ../patch; diff -rq -x .git clone old`)
	})
}

func TestPatchNamesAFileThatGitWouldCorrupt(t *testing.T) {
	t.Parallel()
	wide := newFile("file working-tree-encoding=UTF-16LE")
	unknown := newFile("file working-tree-encoding=other")
	for message, pair := range map[string][2]files{
		"changes too": {{}, {".gitattributes": wide, "file": newFile("a\x00")}},
		"not valid":   {{".gitattributes": wide}, {".gitattributes": wide, "file": newFile("odd")}},
		"is unknown":  {{".gitattributes": unknown}, {".gitattributes": unknown, "file": newFile("a")}},
	} {
		reader, roots := buildSnapshots(t, pair[0], pair[1])
		err := patch.Write(t.Context(), io.Discard, reader, roots[0], roots[1])
		require.ErrorIs(t, err, errcode.Unsupported)
		require.ErrorContains(t, err, `"file"`)
		require.ErrorContains(t, err, message)
	}
}

func TestPatchKeepsTheLineEndsOfAFileThatCountsAsBinary(t *testing.T) {
	t.Parallel()
	rows := strings.Repeat(strings.Repeat("x", 1000)+"\r\n", patch.MaxTextSize/1000)
	attributes := newFile("* text=auto\n*.lf text eol=lf\n")
	before := files{
		".gitattributes": attributes, "appended": newFile(rows), "converted": newFile(rows),
		"removed.lf": newFile("\x00\r\n"), "emptied.lf": newFile("\x00\r\nend"), "gains-nul": newFile("a\r\n"),
	}
	after := files{
		".gitattributes": attributes, "appended": newFile(rows + "end"), "gains-nul": newFile("a\x00\r\n"),
		"converted": newFile(strings.ReplaceAll(rows, "\r", "")), "emptied.lf": newFile(""),
		"added.lf": newFile("\x00\r\n\n"),
	}
	reader, roots := buildSnapshots(t, before, after)
	var output bytes.Buffer
	require.NoError(t, patch.Write(t.Context(), &output, reader, roots[0], roots[1]))
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(directory+"/patch", output.Bytes(), 0o644))
		shell.Run(t, directory, "git init -q --bare repository; mkdir worktree")
		for name, file := range before {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "worktree", name), []byte(file.Data), 0o644))
		}
		checkApply := func(option string, expected files) {
			shell.Run(t, directory+"/worktree",
				"git --git-dir ../repository --work-tree . apply --whitespace=nowarn ../patch "+option)
			actual := readDirectory(t, directory+"/worktree")
			require.Len(t, actual, len(expected))
			for name, file := range expected {
				require.Equal(t, sha256.Sum256([]byte(file.Data)), sha256.Sum256([]byte(actual[name].Data)), name)
			}
		}
		checkApply("", after)
		checkApply("--reverse", before)
	})
}
