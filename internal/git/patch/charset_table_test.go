package patch

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

// The system's git uses glibc, and the newest one GNU libiconv, which knows fewer names.
func TestGitWritesBackEveryAcceptedCode(t *testing.T) {
	t.Parallel()
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		directory := t.TempDir()
		shell.Run(t, directory, "git init -q")
		for _, current := range charsets {
			if current.isUnicode {
				continue
			}
			content := strings.Join(slices.Sorted(maps.Keys(current.getCharacters())), "") + "\n"
			reader, err := current.newReader(bufio.NewReader(strings.NewReader(content)))
			require.NoError(t, err)
			decoded, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte(content), 0o644))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "blob"), decoded, 0o644))
			names := current.names
			readCheck := `test $(git -c core.checkRoundtripEncoding= hash-object file) = $id`
			if shell.Git != "" {
				names = strings.Fields(names)[0]
				readCheck = ""
			}
			shell.Run(t, directory, fmt.Sprintf(`id=$(git hash-object -w blob); for name in %s; do
				echo "file working-tree-encoding=$name" | tee .gitattributes
				git cat-file --filters --path=file $id | cmp - file
				%s
			done`, names, readCheck))
		}
	})
}
