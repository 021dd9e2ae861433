package job

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVariableThatNamesAWideDirectoryProtectsOnlyWhatProgramsRead(t *testing.T) {
	t.Parallel()
	root := resolvePath(t.TempDir())
	for _, path := range []string{"home/src", "tmp/other", "prefix/src"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, path), 0o755))
	}
	for _, test := range []struct{ variable, accepted, rejected string }{
		{"ZDOTDIR=ROOT/home", "home/src/project", "home/.zshenv"},
		{"ZDOTDIR=ROOT/home/zsh", "home/src/project", "home/zsh"},
		{"PYTHONUSERBASE=ROOT/home", "home/project", "home/lib/python3"},
		{"CMAKE_PREFIX_PATH=/missing:ROOT/prefix", "prefix/src/project", "prefix/lib"},
		{"VIRTUAL_ENV=ROOT/prefix", "prefix/src/project", "prefix"},
		{"PYTHONPYCACHEPREFIX=ROOT/tmp", "tmp/project", "tmp/usr/lib"},
		{"GEM_HOME=ROOT/home", "home/src/project", "home/gems/rake"},
		{"GRADLE_USER_HOME=ROOT/tmp", "tmp/project", "tmp/init.d"},
		{"CARGO_HOME=ROOT/home", "home/git/project", "home/registry"},
		{"JAVA_TOOL_OPTIONS=-Duser.home=ROOT/home -javaagent:ROOT/home/agent/a.jar", "home/src/project", "home/agent"},
		{"JDK_JAVA_OPTIONS=-Djava.io.tmpdir=ROOT/tmp --module-path ROOT/prefix", "tmp/project", "prefix/module"},
		{"PYTHONPATH=ROOT/home", "prefix/project", "home/sitecustomize"},
	} {
		t.Run(test.variable, func(t *testing.T) {
			t.Parallel()
			variable := strings.ReplaceAll(test.variable, "ROOT", root)
			variables := getVariables([]string{"TMPDIR=" + root + "/tmp", variable})
			require.Empty(t, findReplacedLibrary(filepath.Join(root, test.accepted), root+"/home", variables))
			require.NotEmpty(t, findReplacedLibrary(filepath.Join(root, test.rejected), root+"/home", variables))
		})
	}
}
