package gitconfig_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitconfig"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

const example = "\uFEFF[Core] IgnoreCase\r\n" + `
# [ignored]
	fileMode=false ; comment
	empty =
[filter "L\"f]s"]
	smudge = git-lfs  smudge " # %f " # comment
[Old.Style]
	key = one \
two\t\\
`

func TestParseAgreesWithGit(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config"), []byte(example), 0o600))
	var lines []string
	for _, variable := range gitconfig.Parse(example) {
		lines = append(lines, variable.Key+"="+variable.Value)
	}
	expected := gittest.Shell{}.Run(t, directory, `git config --file config --list | sed '/=/!s/$/=true/'`)
	require.Equal(t, expected, strings.Join(lines, "\n"))
}

func FuzzParse(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) { require.LessOrEqual(t, len(gitconfig.Parse(text)), len(text)) })
}
