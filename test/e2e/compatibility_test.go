package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// runCase does c in a mount on first and in a local directory, and compares both with forks on second.
// enter returns the host through which scripts run in a directory.
func runCase(first, second host, c compatibilityCase, owner string, enter func(h host, directory string) host) {
	first.Helper()
	run := func(directory, script string) string {
		return enter(first, directory).runScript(directory, scriptPrelude+script)
	}
	local := first.importScript("base-"+c.name, c.setup)
	first.runScript(local, "chown -hR "+owner+" .")
	mount := first.runTine("fork", "base-"+c.name, "--name", c.name, "--owner", owner)
	for _, action := range c.actions {
		require.Equal(first, run(local, action), run(mount.Path, action), action)
		saved := first.runTine("checkpoint", c.name)
		if c.maxUploadedBytes > 0 {
			require.Less(first, saved.UploadedBytes, c.maxUploadedBytes, action)
		}
		require.Empty(first, first.runTine("status", c.name).Changes)
		fork := second.runTine("fork", c.name, "--owner", owner)
		require.Equal(first, saved.Digest, fork.Digest)
		requireEqualContents(first.T, local, mount.Path)
		requireEqualTrees(first.T, mount.Path, fork.Path)
		expected := run(local, c.check)
		require.Equal(first, expected, run(mount.Path, c.check), action)
		require.Equal(first, expected, run(fork.Path, c.check), action)
		second.runTine("discard", fork.Workspace)
	}
	first.runTine("unmount", "--checkpoint", c.name)
	require.NoError(first, os.RemoveAll(local))
}

func TestCompatibility(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	for _, c := range compatibilityCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			runCase(first.withTest(t), second.withTest(t), c, "0:0", func(h host, _ string) host { return h })
		})
	}
}

// inContainer runs commands as jobUser, in a new mount namespace where directory is bind-mounted at /mnt.
// That namespace copies every mount of the machine, so a test that uses it must not run in parallel with others.
func (h host) inContainer(directory string) host {
	h.prefix = []string{
		"unshare", "--mount", "--propagation", "private", "sh", "-c", `mount --bind "$0" /mnt && cd /mnt && exec "$@"`,
		directory,
	}
	return h.asUser(jobUser)
}

func TestCompatibilityAsUserInContainer(t *testing.T) {
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	for _, c := range compatibilityCases {
		if !c.isLarge {
			t.Run(c.name, func(t *testing.T) {
				runCase(first.withTest(t), second.withTest(t), c, jobOwner, host.inContainer)
			})
		}
	}
}

func TestImportSeesAnEditThatKeepsSizeAndModTime(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", "echo aaaa > file; touch -d @1000 file")
	first.runScript(source, "echo bbbb > file; touch -d @1000 file")
	require.EqualValues(t, 2, first.runTine("import", source, "main").Sequence)
	requireEqualTrees(t, source, second.runTine("fork", "main").Path)
}

func TestUnusualNamesAreSafeInOutput(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	mount := h.runTine("fork", "main")
	h.runScript(mount.Path, `touch $'\e[31m\n' $'\xff'`)
	require.Equal(
		t, []change{{"\x1b[31m\n", "added"}, {"\uFFFD", "added"}}, h.runTine("status", mount.Workspace).Changes,
	)
	require.Contains(t, h.runScript(mount.Path, "tine status --json"), `"path_bytes":"/w=="`)
	require.NotRegexp(t, "[\x1b\uFFFD]", h.runScript(mount.Path, "tine status"))
}

func TestGoBuildsAndTestsItsOwnSourceInAFork(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.runTine("import", strings.TrimSpace(first.runScript("", "GOTOOLCHAIN=local go env GOROOT")), "go")
	mount := second.runTine("fork", "go")
	script := `export GOROOT=$PWD GOCACHE=$PWD/cache GOENV=off GOFLAGS= GOTOOLCHAIN=local; cd src
		../bin/go test -short container/list`
	require.Regexp(t, `ok\s+container/list\s+\d`, second.runScript(mount.Path, script))
	require.Contains(t, second.runScript(mount.Path, "bin/go version"), runtime.Version())
	second.runTine("checkpoint", mount.Workspace)
	require.FileExists(t, filepath.Join(first.runTine("fork", mount.Workspace).Path, "cache", "README"))
}

const databaseWriter = `
import mmap, os, sqlite3, struct
database = sqlite3.connect("data.db", isolation_level=None)
database.executescript("pragma journal_mode=wal; pragma wal_autocheckpoint=20; pragma synchronous=off; "
    "create table rows(id integer primary key, data)")
with open("mapped", "w+b") as file:
    file.truncate(1 << 16)
    mapping = mmap.mmap(file.fileno(), 0)
count = 0
while not os.path.exists("stop"):
    count += 1
    database.execute("insert or replace into rows values (?, randomblob(2000))", (count % 2000,))
    struct.pack_into("Q", mapping, 0, count)
    with open("counter.tmp", "w") as file:
        file.write(str(count))
    os.rename("counter.tmp", "counter")
`

func TestCheckpointsOfABusyWriterAreConsistent(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo -n 0 > counter")
	mount := first.runTine("fork", "main")
	writer := first.newCommand(mount.Path, "/usr/bin/python3", "-c", databaseWriter)
	require.NoError(t, writer.Start())
	readCounters := func(path string) (renamed, mapped int) {
		_, err := fmt.Sscan(
			first.runScript(path, "cat counter; echo; od -An -tu8 -N8 mapped 2> /dev/null || echo 0"), &renamed,
			&mapped,
		)
		require.NoError(t, err)
		return renamed, mapped
	}
	first.waitUntil("the first write", func() bool { return first.runScript(mount.Path, "cat counter") != "0" })
	for range 12 {
		completed, _ := readCounters(mount.Path)
		first.runTine("checkpoint", mount.Workspace)
		fork := second.runTine("fork", mount.Workspace)
		renamed, mapped := readCounters(fork.Path)
		require.GreaterOrEqual(t, renamed, completed, "a write that finished before the call")
		require.Contains(t, []int{renamed, renamed + 1}, mapped, "a point-in-time image")
		require.Equal(t, "ok\n", second.runScript(fork.Path, "sqlite3 data.db 'pragma integrity_check'"))
		second.runTine("discard", fork.Workspace)
	}
	first.runScript(mount.Path, "touch stop")
	require.NoError(t, writer.Wait())
	first.runTine("checkpoint", mount.Workspace)
	requireEqualTrees(t, mount.Path, second.runTine("fork", mount.Workspace).Path)
}
