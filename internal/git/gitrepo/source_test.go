package gitrepo_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestNoSecretOfTheSourceIsImported(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.run(
		`git config http.extraHeader 'Authorization: SECRET'; git config credential.helper '!echo password=SECRET'`,
	)
	for address, expected := range map[string]string{
		"https://user:SECRET@example.com/a.git": "https://example.com/a.git",
		"https://SECRET@example.com/a.git":      "https://example.com/a.git",
		"https://example.com/a.git?key=SECRET":  "https://example.com/a.git",
		"ssh://git:SECRET@example.com:22/a.git": "ssh://git@example.com:22/a.git",
		"git@example.com:team/a.git":            "git@example.com:team/a.git",
		"git@example.com:v3/My%20Project/a b":   "git@example.com:v3/My%20Project/a b",
		"git@[::1]:a.git":                       "git@[::1]:a.git",
		"git+ssh://git:SECRET@example.com/a":    "git+ssh://git@example.com/a",
		"helper::https://SECRET@example.com/a":  "helper::https://example.com/a",
		"../a.git":                              filepath.Join(trunk.source, "../a.git"),
		"https://SECRET/more@example.com/a.git": "",
		"user:SECRET@example.com:a.git":         "",
		"a@b.com:SECRET@example.com/a.git":      "",
		"ext::helper --key SECRET":              "",
		"helper::SECRET":                        "",
	} {
		trunk.importRevision(trunk.commit("git config remote.origin.url '"+address+"'"), false)
		require.Equal(
			t, expected,
			trunk.shell.Run(t, trunk.export(),
				"if grep -rq SECRET .; then exit 1; fi; git config --default '' remote.origin.url"),
			address,
		)
	}
}

func TestOriginIsTheURLThatGitFetchesFrom(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	for _, step := range []struct{ added, expected string }{
		{"/first", "/first"}, {"/second", "/first"}, {"", trunk.source}, {"/third", "/third"}, {"/fourth", "/third"},
	} {
		trunk.importRevision(trunk.commit("git config --add remote.origin.url '"+step.added+"'"), false)
		require.Equal(t, step.expected, trunk.shell.Run(t, trunk.export(), "git config remote.origin.url"), step.added)
	}
}

func TestNoHookOrFilterRuns(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.commit(`echo '* filter=mark eol=crlf' >.gitattributes; echo pointer >file`)
	trunk.run(
		`for key in filter.mark.smudge filter.mark.clean core.fsmonitor core.pager; ` +
			`do git config $key "touch $PWD/marker; cat"; done`,
	)
	trunk.importRevision("", false)
	_, err := trunk.tryImport(":file", false)
	require.ErrorIs(t, err, errcode.NotFound)
	require.Equal(t, "pointer\r\n", trunk.readFiles()["file"].Data)
	require.NoFileExists(t, filepath.Join(trunk.source, "marker"))
}

func TestBranchFollowsTheRevision(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	const getUpstream = "git rev-parse --abbrev-ref '@{upstream}'"
	trunk.commit("")
	trunk.run(`git branch 'team/"x";#'`)
	trunk.importRevision(`team/"x";#`, false)
	require.Equal(t, `origin/team/"x";#`, trunk.shell.Run(t, trunk.verifyHead(), getUpstream))
	trunk.importRevision(trunk.commit(""), false)
	require.Equal(t, `origin/team/"x";#`, trunk.shell.Run(t, trunk.verifyHead(), getUpstream))
	trunk.run("for name in upstream team/alice; do git remote add $name ../other; done")
	for _, step := range []struct{ revision, expected string }{
		{"upstream/team/w", "origin/team/w"}, {"pull/17/merge", "origin/team/w"}, {"team/alice/v", "origin/v"},
	} {
		trunk.run("git update-ref refs/remotes/" + step.revision + " " + trunk.commit(""))
		trunk.importRevision(step.revision, false)
		require.Equal(t, step.expected, trunk.shell.Run(t, trunk.verifyHead(), getUpstream))
	}
}

func TestGitRunsWithTheCallersRights(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.request.Credential = &syscall.Credential{Uid: 12345, Gid: 12345}
	trunk.importRevision(trunk.commit("umask 022; echo 1 >file"), false)
	trunk.verifyHead()
	trunk.commit("echo 2 >file")
	require.NoError(t, os.Chmod(trunk.source, 0o700))
	_, err := trunk.tryImport("", false)
	require.ErrorIs(t, err, errcode.PermissionDenied)
}

func TestBadRequestsAreRejected(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.commit("mkdir directory; echo 1 >directory/file")
	commitTree := func(name string) string {
		return trunk.run(
			`git commit-tree -m bad $({ printf '100644 ` + name +
				`\0'; head -c 20 /dev/zero | tr '\0' x; } | git hash-object -w -t tree --literally --stdin)`,
		)
	}
	for revision, expected := range map[string]errcode.Code{
		"missing": errcode.NotFound, "main..main": errcode.NotFound, "--all": errcode.InvalidArgument,
	} {
		_, err := trunk.tryImport(revision, false)
		require.ErrorIs(t, err, expected, revision)
	}
	for _, name := range []string{".GIT", "..", "a/b", "missing-blob"} {
		_, err := trunk.tryImport(commitTree(name), false)
		require.Error(t, err, name)
	}
	for _, path := range []string{filepath.Join(trunk.source, "directory"), filepath.Join(trunk.source, "missing")} {
		trunk.request.Repository = path
		_, err := trunk.tryImport("", false)
		require.ErrorIs(t, err, errcode.NotFound, path)
		require.ErrorContains(t, err, path)
	}
}

func TestSymlinkTargetWithANulByteIsRejected(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	_, err := trunk.tryImport(trunk.run(`blob=$(printf 'a\0b' | git hash-object -w --stdin)
		git commit-tree -m bad $(echo "120000 blob $blob	link" | git mktree)`), false)
	require.ErrorIs(t, err, errcode.InvalidArgument)
}
