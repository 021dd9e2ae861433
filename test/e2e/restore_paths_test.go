package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestRestoreOfPathsChangesOnlyThose(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", `mkdir -p src/empty deep/er/est kind; chmod 750 deep
		echo 1 | tee other src/{same,edited,removed,mode} deep/er/{chosen,left} kind/file $'\xff' plain
		ln -s same src/link; echo 2 > src/first; ln src/first src/second; echo 1 > src/linked; ln src/linked linked
		touch -d 2002-01-01 src/edited; touch -d 2001-01-01 src/removed`)
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "*.log").Path
	h.runScript(path, `
		echo edit | tee -a other src/edited $'\xff' linked; echo 1 | tee src/added src/kept.log created output
		rm -r src/{removed,link,empty,first,second} deep kind plain; chmod +x src/mode; echo file > kind; mkdir plain
		touch src/same; unchanged=$(stat -c '%i %y' other src/same output linked)
		tine restore job main -- src/ src/edited ./deep/er/chosen /created kind plain $'\xff'
		test "$unchanged" = "$(stat -c '%i %y' other src/same output linked)"
		test -f src/kept.log; test ! -e created; test ! -e deep/er/left; test ! -x src/mode; grep edit other linked
		test $(stat -c %a deep) = 750; test src/first -ef src/second
		for name in src kind plain deep/er/chosen $'\xff'; do
			diff -r --no-dereference -x '*.log' "$name" `+source+`/"$name"; done
		test -z "$(tine status --json | jq '.changes[]?')"`)
	require.Equal(t, "restore paths from main@1", h.runTine("log", "job").Checkpoints[0].Message)
	require.Len(t, h.runTine("list").Workspaces, 2, "the temporary workspace remains")
	// In the mount and in its forks, the restored files are newer than any output, and keep their order.
	for _, directory := range []string{path, h.runTine("fork", "job").Path} {
		h.runScript(directory, "test src/removed -nt output; test src/edited -nt src/removed; grep edit other")
	}
	h.runScript(path, `tine restore job main -- src; test $(tine status --json | jq .sequence) = 2
		tine restore @1 -- .; test $(cat kind) = file; test -f created; test ! -e deep`)
}

// Python keys its bytecode on the source's size and its mtime in whole seconds.
func TestRestoredSourceHasANewSecondInForks(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo 'print(1)' > answer.py")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, `second=$EPOCHSECONDS; while ((EPOCHSECONDS == second)); do sleep 0.01; done; sleep 0.02
		echo 'print(2)' > answer.py; stat -c %Y answer.py > abandoned_second
		tine restore job main -- answer.py`)
	h.runScript(h.runTine("fork", "job").Path, `grep -F 'print(1)' answer.py
		test $(stat -c %Y answer.py) -gt $(cat abandoned_second)`)
}

// git reads a file whose stat data matches its entry only if the index is no newer than the file.
func TestRestoreOfPathsKeepsARacilyCleanEditVisible(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo 1 > file")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, `git init -q nested; cd nested; git config core.trustctime false
		echo 1 > file; touch -d 2001-01-01 file; git add file
		echo 2 > file; touch -d 2001-01-01 file .git/index; tine checkpoint
		echo 1 > abandoned; git add abandoned
		tine restore @1 -- nested; test "$(git --no-optional-locks status --porcelain)" = 'AM file'`)
	h.runScript(h.runTine("fork", "job").Path, `test "$(git -C nested status --porcelain)" = 'AM file'`)
}

func TestRestoreRejectsBadPaths(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `mkdir directory; echo 1 | tee file directory/file; ln -s directory link
		git init -q; git init -q --bare bare; git init -q nested`)
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "cache/").Path
	h.runScript(path, "echo edit > file; mkdir cache; rm -r directory; echo 1 | tee directory cache/file")
	for _, test := range []struct{ arguments, code, text string }{
		{"-- file absent", "not_found", `"absent"`},
		{"-- 'f*'", "not_found", "no pattern"},
		{"-- link/file", "not_found", "no symlink"},
		{"-- $PWD/file", "not_found", "relative to the mount's root"},
		{"-- ../file", "invalid_argument", "leads out"},
		{"-- ''", "invalid_argument", "empty"},
		{"--", "invalid_argument", "no path"},
		{"file", "invalid_argument", "paths follow a --"},
		{"-- .git", "invalid_argument", "git repository"},
		{"-- .git/HEAD", "invalid_argument", "as a whole"},
		{"-- bare/refs", "invalid_argument", `repository "bare"`},
		{"-- nested/.git/config", "invalid_argument", `repository "nested/.git"`},
		{"-- cache", "invalid_argument", "excluded"},
		{"-- cache/file", "invalid_argument", "excluded"},
		{"-- directory/file", "failed_precondition", `"directory" is no directory`},
		{"--mtimes stored -- file", "invalid_argument", "mtimes"},
		{"--discard-excluded -- file", "invalid_argument", "excluded"},
	} {
		output := h.runScript(path, "! tine restore job main "+test.arguments)
		require.Contains(t, output, "tine: "+test.code, test.arguments)
		require.Contains(t, output, test.text, test.arguments)
	}
	require.Equal(t, "edit\n", h.runScript(path, "cat file"))
}

func TestRestoreOfPathsThroughAGatewayAndAControlSocket(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	path, job := h.forkWithControlSocket()
	h.runTine("set", "job", "--keep-last", "1")
	job.runScript(path, "echo saved | tee a b c; tine checkpoint; echo edit | tee a b c")
	job.runScript(path, "for try in 1 2; do tine restore job job --request-id once -- a; done")
	require.Equal(t, "saved\nedit\nedit\n", job.runScript(path, "cat a b c"))
	require.Contains(t, job.runScript(path, "! tine restore job job --request-id once -- b"), "request id")
	require.Contains(t, job.runScript(path, "! tine restore job main -- b"), "permission_denied")
	remote := h.throughGateway(0, h.createToken("--write", "job").Token)
	job.runScript(path, "echo later | tee b c")
	remote.runScript("", "tine restore job job -- b")
	require.Equal(t, "saved\nedit\nlater\n", job.runScript(path, "cat a b c"))
}

func TestRestoreOfPathsFinishesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	first, second, diskPath := startHostsWithSmallDisk(t)
	second.importScript("main", "echo old | tee a b c")
	second.importScript("source", "echo new | tee a b c")
	path := first.runTine("fork", "main", "--name", "job").Path
	step := first.pauseAt("restore-after-swap")
	restore := first.newCommand("", devclustertest.GetBinary(), "restore", "job", "source", "--", "a", "c")
	require.NoError(t, restore.Start())
	step.waitUntilReached()
	first.runScript(path, "sync .")
	require.NoError(t, restore.Process.Kill())
	require.Error(t, restore.Wait())
	first.cutPower(diskPath)
	step.resume()

	first.waitForState("job", "writable")
	first.runTine("checkpoint", "job")
	for _, directory := range []string{path, first.runTine("fork", "job").Path} {
		require.Equal(t, "new\nold\nnew\n", first.runScript(directory, "cat a b c"))
	}
}
