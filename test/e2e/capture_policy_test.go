package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const (
	gitIdentity = `export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@example.com \
		GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@example.com
		`
	createRepository = gitIdentity + "git init -q -b main; echo old > Cargo.lock; git add .; git commit -qm first\n"
)

func TestCapturePolicy(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", createRepository+"mkdir tmp build; echo base | tee tmp/secret build/saved")

	t.Run("a worktree below .git keeps its lock files", func(t *testing.T) {
		h := first.withTest(t)
		h.runScript(h.runTine("fork", "main", "--name", "worktree").Path, `git worktree add -q .git/wt/x
			echo new > .git/wt/x/Cargo.lock; touch .git/worktrees/x/index.lock; tine checkpoint
			git worktree move .git/wt/x feature; tine checkpoint`)
		h.runTine("unmount", "worktree")
		script := "cat feature/Cargo.lock; find . -name index.lock"
		require.Equal(t, "new\n", h.runScript(h.runTine("mount", "worktree").Path, script))
		require.Equal(t, "new\n", h.runScript(h.runTine("fork", "worktree@1").Path, "cat .git/wt/x/Cargo.lock"))
	})

	t.Run("a pattern that names a path inside .git is rejected", func(t *testing.T) {
		h := first.withTest(t)
		h.runTine("fork", "main", "--name", "no-repository", "--no-mount", "--exclude", ".git")
		for _, command := range [][]string{
			{"fork", "main"}, {"set", "no-repository"}, {"import", h.newDirectory(), "x"},
		} {
			h.requireError("invalid_argument", "inside .git", append(command, "--exclude", ".git/refs/heads/build")...)
		}
	})

	t.Run("patterns do not apply inside repositories", func(t *testing.T) {
		h := first.withTest(t)
		path := h.runTine("fork", "main", "--name", "branch", "--exclude", "build/", "--exclude", "*.pack").Path
		h.runScript(path, "(mkdir nested; cd nested; "+createRepository+`git gc -q; git branch build/fix)
			`+gitIdentity+`git -c protocol.file.allow=always submodule -q add ./nested libs/sub
			git -C libs/sub branch build/fix; git switch -qc build/fix; git commit -qm fix`)
		h.runTine("unmount", "branch", "--checkpoint", "--discard-excluded")
		script := `for directory in . nested libs/sub; do git -C $directory log -1 --format=%s build/fix; done`
		require.Equal(t, "fix\nfirst\nfirst\n", h.runScript(h.runTine("mount", "branch").Path, script))
	})

	t.Run("patterns may be lines of a file from Windows", func(t *testing.T) {
		h := first.withTest(t)
		directory := h.newDirectory()
		h.runScript(directory, "touch a b c kept")
		for range 2 {
			h.runTine("import", directory, "crlf", "--exclude", "\uFEFFa\r", "--exclude", "b\r", "--exclude", "c\r")
		}
		h.runTine("set", "crlf", "--exclude", "a\r")
		path := h.runTine("fork", "crlf", "--exclude", "b\r").Path
		require.Equal(t, "kept\n", h.runScript(path, "ls; touch a b"))
		require.Equal(t, []change{{"a", "added"}, {"b", "added"}}, h.runTine("status", path).ExcludedChanges)
	})

	t.Run("a rename takes a saved file in and out of a pattern", func(t *testing.T) {
		h := first.withTest(t)
		path := h.runTine("fork", "main", "--name", "renamed", "--exclude", "/out/secret").Path
		h.runScript(path, "mv tmp out; tine checkpoint")
		require.Empty(t, h.runScript(h.runTine("fork", "renamed").Path, "ls out"))
		require.Equal(t, []change{{"out/secret", "added"}}, h.runTine("status", "renamed").ExcludedChanges)
		h.requireError("unsaved_changes", "out/secret", "unmount", "renamed")
		h.runScript(path, "mv out public; tine checkpoint")
		require.Equal(t, "base\n", h.runScript(h.runTine("fork", "renamed").Path, "cat public/secret"))
		h.runTine("unmount", "renamed")
	})

	t.Run("status lists excluded changes", func(t *testing.T) {
		h := first.withTest(t)
		path := h.runTine("fork", "main", "--name", "status", "--exclude", "build/").Path
		output := h.runScript(path, "echo edit > build/saved; mkdir tmp/build; touch tmp/build/{a,b}; tine status")
		require.Regexp(t, `modified +build/saved\nadded +tmp/build/\n`, output)
		expected := []change{{"build/saved", "modified"}, {"tmp/build/", "added"}}
		require.Equal(t, expected, h.runTine("status", "status").ExcludedChanges)
	})

	t.Run("import and rescue use the same policy", func(t *testing.T) {
		h := first.withTest(t)
		const change = "git branch build/fix; touch .git/index.lock; mv tmp out\n"
		const check = "git branch --list build/fix; ls out; git add Cargo.lock"
		patterns := []string{"--exclude", "build/", "--exclude", "/out/secret"}
		source := h.newDirectory()
		h.runScript(source, createRepository+"mkdir tmp; touch tmp/secret;"+change)
		h.runTine(append([]string{"import", source, "imported"}, patterns...)...)
		require.Equal(t, "  build/fix\n", h.runScript(h.runTine("fork", "imported").Path, check))

		h.runScript(h.runTine(append([]string{"fork", "main", "--name", "fenced"}, patterns...)...).Path, change)
		second.withTest(t).runTine("mount", "fenced", "--force")
		h.runTine("rescue", "fenced", "--name", "rescued")
		require.Equal(t, "  build/fix\n", h.runScript(h.runTine("fork", "rescued").Path, check))
	})
}
