package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// mappedReaderScript prints how many of 2,000 rows a read-only connection with a mapping sees as updated, after
// the sqlite3 program has updated all of them. READER and WRITER are paths of one database.
const mappedReaderScript = `/usr/bin/python3 - <<'END'
import os, sqlite3, subprocess
reader = sqlite3.connect("file:" + os.environ["READER"] + "?mode=ro", uri=True)
reader.execute("pragma mmap_size = 100000000")
count = lambda: reader.execute("select count(*) from rows where value = 'new'").fetchone()[0]
assert count() == 0 and ".db" in open("/proc/self/maps").read()
subprocess.run(["sqlite3", os.environ["WRITER"], "update rows set value = 'new'"], check=True)
print(count())
END`

func TestReadOnlyMappingOfADatabaseSeesLaterCommits(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	local := first.importScript("main", `mkdir -p data/old data/deleted; cd data
		create() {
			sqlite3 $1 "create table rows(value, padding);
				insert into rows select 'old', randomblob($2) from generate_series(1, 2000)"
		}
		create small.db 10; create large.db 1000; create bound.db 10; create old/moved.db 10
		create deleted/restored.db 10
		create linked.db 10; ln linked.db link.db`)
	mount := second.runTine("fork", "main")
	check := func(reader, writer, prefix string) {
		t.Helper()
		for _, root := range []string{local, mount.Path} {
			script := prefix + "\nexport READER=" + reader + " WRITER=" + writer + "\n" + mappedReaderScript
			require.Equal(t, "2000\n", second.runScript(root+"/data", script), "%s in %s", reader, root)
		}
	}
	check("small.db", "small.db", "")
	second.runScript(mount.Path, "cat data/large.db > /dev/null; mv data/old data/new")
	second.runScript(local, "mv data/old data/new")
	require.NotContains(t, second.runTine("status", mount.Workspace).Changes, change{"data/large.db", "modified"})
	check("large.db", "large.db", "")
	check("link.db", "linked.db", "")
	view := second.newDirectory()
	check(view+"/bound.db", "bound.db", "mount --bind -o ro . "+view+"; trap 'umount -l "+view+"' EXIT")
	saved := second.runTine("checkpoint", mount.Workspace)
	second.runScript(mount.Path, "rm -r data/deleted")
	second.runTine("restore", mount.Workspace, fmt.Sprint(mount.Workspace, "@", saved.Sequence))
	check("deleted/restored.db", "deleted/restored.db", "")
	second.requireWarning("", "status", mount.Workspace)
	second.runTine("host", "upgrade")
	second.requireWarning("worker restarted", "status", mount.Workspace)
	check("new/moved.db", "new/moved.db", "")
}

// With --copy-up the daemon never lists the databases' paths, as in the first moments of any other mount.
func TestDatabaseWithAnUnknownPathIsCopiedUpThroughAReadOnlyBindMount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `mkdir data; sqlite3 data/bound.db "create table rows(value, padding);
		insert into rows select 'old', randomblob(10) from generate_series(1, 2000)"`)
	path := h.runTine("fork", "main", "--copy-up", "other").Path
	view := h.newDirectory()
	script := "mount --bind -o ro . " + view + "; trap 'umount -l " + view + "' EXIT\n" +
		"export READER=" + view + "/bound.db WRITER=bound.db\n" + mappedReaderScript
	require.Equal(t, "2000\n", h.runScript(path+"/data", script))
}

// lateCommitScript prints what a read-only connection to $1 selects after another process has run $3 on $2.
const lateCommitScript = `check() { /usr/bin/python3 - "$@" <<'END'
import sqlite3, subprocess, sys
reader = sqlite3.connect(f"file:{sys.argv[1]}?mode=ro", uri=True)
reader.execute("pragma mmap_size = 100000000")
reader.execute("select * from sqlite_master").fetchall()
subprocess.run(["sqlite3", *sys.argv[2:]], check=True)
print(*reader.execute("select * from rows").fetchone())
END
}
`

func TestReaderOfAnEmptyDatabaseSeesItsFirstCommit(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch empty.db")
	require.Equal(t, "new\n", h.runScript(h.runTine("fork", "main").Path,
		lateCommitScript+`check empty.db empty.db "create table rows as select 'new'"`))
}

func TestReadOnlyMappingOfAWALIndexSeesLaterWrites(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `sqlite3 db "create table rows(value)"; printf old > db-shm`)
	require.Equal(t, "new", h.readMappingAfterWrite(h.runTine("fork", "main").Path+"/db-shm"))
}

// readMappingAfterWrite maps a file read-only, overwrites its start with "new", and returns the start of the mapping.
func (h host) readMappingAfterWrite(path string) string {
	file, err := os.Open(path)
	require.NoError(h, err)
	memory, err := unix.Mmap(int(file.Fd()), 0, len("new"), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(h, errors.Join(err, file.Close()))
	defer func() { require.NoError(h, unix.Munmap(memory)) }()
	h.runScript("", "printf new 1<> "+path)
	return string(memory)
}

func TestCopyUpPatternsMakeMappingsSeeLaterWrites(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `mkdir -p data/deep other/data
		printf old | tee {a,b,c,d,skipped}.idx data/deep/file other/data/file plain`)
	h.requireError("invalid_argument", "copy_up", "fork", "main", "--copy-up", "a\nb")
	path := h.newDirectory() + "/logs/job"
	h.runScript("", "mkdir -p "+path)
	h.runTine("fork", "main", path, "--name", "job",
		"--copy-up", "*.idx", "--copy-up", "!skipped.idx", "--copy-up", "/data/", "--copy-up", "logs/")

	h.runScript(path, "cat a.idx data/deep/file skipped.idx other/data/file plain")
	require.Equal(t, "2\n", h.runScript("", "tine status job --json | jq -r .copy_up_count"))
	require.Empty(t, h.runTine("status", "job").Changes)
	for _, name := range []string{"a.idx", "b.idx", "data/deep/file"} {
		require.Equal(t, "new", h.readMappingAfterWrite(path+"/"+name), name)
	}

	view := h.newDirectory()
	h.runScript(path, "unshare --mount sh -c 'mount --bind -o ro . "+view+" && cat "+view+"/c.idx'")
	require.Equal(t, "4\n", h.runScript("", "tine status job --json | jq -r .copy_up_count"))

	h.killWorker()
	h.waitForState("job", "writable")
	require.Equal(t, "new", h.readMappingAfterWrite(path+"/d.idx"))
}

func TestCopyUpPatternsApplyToEveryPathOfAFile(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `mkdir -p data other/data
		printf old | tee data/{a,b,c,d,linked}.bin other/data/plain.bin other/single
		ln data/linked.bin link; ln other/single other/double`)
	path := h.runTine("fork", "main", "--name", "job", "--copy-up", "data/*.bin").Path
	view := h.newDirectory()
	h.runScript(view, "touch file")
	for index, script := range []string{
		"mount --bind data $0; cat $0/a.bin",
		"mount --bind -o ro data $0; cat $0/b.bin",
		"mount --bind -o ro data/c.bin $0/file; cat $0/file",
		"cat link",
		"mount --bind other $0; cat $0/data/plain.bin $0/double; umount $0; mount --bind data $0; cat $0/d.bin",
	} {
		h.runScript(path, "unshare --mount sh -ec '"+script+"' "+view)
		copyCount := h.runScript("", "tine status job --json | jq -r .copy_up_count")
		require.Equal(t, fmt.Sprintln(index+1), copyCount, script)
	}
	require.Equal(t, "new", h.readMappingAfterWrite(path+"/data/linked.bin"))
	h.requireWarning("", "status", "job")
}

func TestReadingDatabasesIsNoChange(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `mkdir data; cd data; sqlite3 0.db "create table rows(value)"
		for n in $(seq 100); do cp 0.db $n.db; done`)
	path := h.runTine("fork", "main", "--name", "job").Path
	const listCtimes = "stat -c %z data data/*"
	require.Equal(t, h.runScript(path, listCtimes),
		h.runScript(path, "tar -cf "+h.newDirectory()+"/data.tar data; cat data/* > /dev/null; "+listCtimes))

	var readers errgroup.Group
	for index := range 100 { // Go opens a file as SQLite does, so these are copied up.
		readers.Go(func() error {
			_, err := os.ReadFile(fmt.Sprint(path, "/data/", index, ".db"))
			return err
		})
	}
	require.NoError(t, readers.Wait())
	require.Empty(t, h.runTine("status", "job").Changes)
}

func TestDatabaseThatCouldNotBeCopiedIsReported(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `sqlite3 large.db "create table rows as select randomblob(20000000)"`)
	mount := h.runTine("fork", "main", "--max-bytes", "8MiB")
	h.requireWarning("", "status", mount.Workspace)
	require.Equal(t, "1\n", h.runScript(mount.Path, `sqlite3 -readonly large.db "select count(*) from rows"`))
	h.requireWarning("no space left on device", "status", mount.Workspace)
}
