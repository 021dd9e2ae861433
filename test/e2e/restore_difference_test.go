package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// requireRestore restores the checkpoint saved, whose files a plain copy has at controlPath.
func (h host) requireRestore(mount, saved reply, controlPath string) {
	h.Helper()
	if restored := h.runTine("restore", mount.Workspace, saved.Digest); restored.Digest != saved.Digest {
		require.FailNow(h, "another digest", "%+v", h.runTine("diff", saved.Digest, restored.Digest).Changes)
	}
	requireEqualContents(h.T, controlPath, mount.Path)
	require.Empty(h, h.runTine("status", mount.Workspace).Changes)
}

func TestRestoreIsAllOrNothing(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", "mkdir d e; head -c 4M /dev/urandom > d/a; echo old | tee a z server.log")
	start := func(t *testing.T, arguments ...string) (host, reply) {
		t.Parallel()
		h := first.withTest(t)
		return h, h.runTine(append([]string{"fork", "main"}, arguments...)...)
	}

	t.Run("hard links", func(t *testing.T) {
		h, mount := start(t)
		for range 5 {
			h.runScript(mount.Path, "head -c 4M /dev/urandom > d/a; ln d/a e/a; ln d/a b; ln z d/z")
			h.requireRestore(mount, mount, source)
			h.runScript(mount.Path, "ln d/a e/a")
			h.requireRestore(mount, mount, source)
		}
	})

	// Concurrent copy-ups in one directory can change its mtime.
	t.Run("many files that are only touched", func(t *testing.T) {
		t.Parallel()
		h := first.withTest(t)
		control := h.importScript("touched", `touch -d yesterday Makefile output
			for directory in {1..8}; do mkdir $directory; touch $directory/{1..30}; done`)
		for range 5 {
			mount := h.runTine("fork", "touched")
			h.runScript(mount.Path, "echo edit > output")
			h.requireRestore(mount, mount, control)
		}
	})

	t.Run("an open file", func(t *testing.T) {
		h, mount := start(t)
		run, stop := h.startShell(mount.Path)
		defer stop()
		run("exec 3>> server.log; echo new | tee a z >&3; echo")
		h.requireError("unsaved_changes", `"server.log" is open for writing`, "restore", mount.Workspace, "main")
		require.Equal(t, "new new old new a d e server.log z", run("echo $(cat a z server.log; ls -A)"))
		require.Empty(t, h.runTine("status", mount.Workspace).Changes)

		saved := h.runTine("checkpoint", mount.Workspace)
		run("echo newer | tee a z")
		require.Equal(t, saved.Digest, h.runTine("restore", mount.Workspace, saved.Digest).Digest)
		require.Equal(t, "new new old new later", run("echo later >&3; echo $(cat a z server.log)"))
	})

	t.Run("special files and locks in a new directory", func(t *testing.T) {
		h, mount := start(t)
		h.runScript(mount.Path, "mkdir -p new/.git; mkfifo new/fifo; touch new/.git/index.lock; rm a; mkfifo a")
		h.requireRestore(mount, mount, source)
	})

	t.Run("excluded files in a new directory", func(t *testing.T) {
		h, mount := start(t, "--exclude", "*.pyc")
		h.runScript(mount.Path, "mkdir -p new/deep; echo kept > new/deep/a.pyc; touch new/a.py new/deep/a.py")
		saved := h.runTine("checkpoint", mount.Workspace)
		for range 2 {
			require.Equal(t, mount.Digest, h.runTine("restore", mount.Workspace, "main").Digest)
			require.Equal(t, "new/deep/a.pyc\n", h.runScript(mount.Path, "find new -type f"))
			require.Equal(
				t,
				[]change{{"new/deep/a.pyc", "added"}},
				h.runTine("status", mount.Workspace).ExcludedChanges,
			)
			require.Equal(t, saved.Digest, h.runTine("restore", mount.Workspace, saved.Digest).Digest)
		}
		h.runTine("restore", mount.Workspace, "main")
		h.runScript(mount.Path, "echo saved > new/deep/b; tine checkpoint")
		require.Equal(t, "saved\n", h.runScript(h.runTine("fork", mount.Workspace).Path, "cat new/deep/*"))
	})

	t.Run("an excluded file of the base in a renamed directory", func(t *testing.T) {
		t.Parallel()
		h := first.withTest(t)
		// A directory of 2,100 entries would be renamed back.
		for _, fileCount := range []string{"1", "2100"} {
			name := "renamed" + fileCount
			h.importScript(name, `mkdir -p tmp/{deep,many}; echo kept > tmp/deep/secret
				cd tmp/many; seq `+fileCount+" | xargs touch")
			mount := h.runTine("fork", name, "--exclude", "/out/deep/secret")
			h.runScript(mount.Path, "mv tmp out")
			require.Equal(t, mount.Digest, h.runTine("restore", mount.Workspace, name).Digest)
			require.Equal(t, "kept\nkept\n", h.runScript(mount.Path, "cat $(find out -type f) tmp/deep/secret"))
			expected := []change{{"out/deep/secret", "added"}}
			require.Equal(t, expected, h.runTine("status", mount.Workspace).ExcludedChanges)

			// The directories that the restore kept for the file are saved once a rename has made it an ordinary one.
			h.runScript(mount.Path, "mv out again; tine checkpoint")
			requireEqualContents(t, mount.Path, h.runTine("fork", mount.Workspace).Path)
		}
	})

	t.Run("a mount point", func(t *testing.T) {
		h, mount := start(t)
		h.runScript(mount.Path, "echo new > a; mkdir -p new/point; mount -t tmpfs none new/point")
		h.requireError("busy", "new/point", "restore", mount.Workspace, "main")
		require.Equal(t, "new\n", h.runScript(mount.Path, "cat a; umount new/point"))
	})

	t.Run("owners", func(t *testing.T) {
		h, mount := start(t, "--owner", jobOwner)
		h.runScript(mount.Path, "chown 77:78 . d d/a z; chown 79:80 e")
		saved := h.runTine("checkpoint", mount.Workspace)
		control := h.newDirectory()
		h.runScript(mount.Path, "cp -a . "+control+"; echo new | tee d/a d/b e/b; chmod 700 e; rm a")
		h.requireRestore(mount, saved, control)
		const listOwners = "find . -printf '%p %U:%G\n' | sort"
		require.Equal(t, h.runScript(control, listOwners), h.runScript(mount.Path, listOwners))
	})
}

func TestRestoreOfTheBaseDoesNotFillTheLayer(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	// The files need 30 MiB of blocks, and the layer has 8.
	source := first.importScript("main", `mkdir top; cd top; for directory in {1..30}; do
		mkdir -p $directory/sub; head -c 1000000 /dev/urandom | split -b 10000 - $directory/sub/; done`)
	for name, test := range map[string]struct{ before, after string }{
		"removed tree":            {"true", "rm -r top"},
		"removed children":        {"true", "rm -r top/*"},
		"removed files":           {"true", "find . -type f -delete"},
		"renamed tree":            {"true", "mv top other"},
		"renamed and edited tree": {"true", "mv top other; echo edit > other/1/sub/aa"},
		"edited tree": {
			"echo edit > top/1/sub/aa; rm -r top/2; mkdir top/new; mv top/3 top/moved", "rm -r top",
		},
		"moved tree": {"mv top moved; echo edit > moved/1/sub/aa", "rm -r moved"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := first.withTest(t)
			control := h.newDirectory()
			h.runScript(control, "cp -a "+source+"/. .;"+test.before)
			mount := h.runTine("fork", "main", "--max-bytes", "8MiB", "--owner", jobOwner)
			h.asUser(jobUser).runScript(mount.Path, test.before)
			saved := h.runTine("checkpoint", mount.Workspace)
			for range 2 {
				h.asUser(jobUser).runScript(mount.Path, test.after)
				h.requireRestore(mount, saved, control)
			}
			h.runTine("unmount", mount.Workspace)
		})
	}

	t.Run("a shell keeps its directory", func(t *testing.T) {
		t.Parallel()
		h := first.withTest(t)
		mount := h.runTine("fork", "main", "--max-bytes", "8MiB")
		run, stop := h.startShell(mount.Path + "/top/7/sub")
		defer stop()
		h.runScript(mount.Path, "find . -type f -delete")
		h.requireRestore(mount, mount, source)
		require.Equal(t, "100", run("ls | wc -l"))
	})
}

func TestRestoreFitsInAFullLayerIfItsResultDoes(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, HostArguments: []string{"--max-layer-inodes=16384"}})
	source := h.importScript("main", "mkdir top; echo base | tee top/file file")

	mount := h.runTine("fork", "main", "--max-bytes", "16MiB")
	control := h.newDirectory()
	h.runScript(mount.Path, "head -c 12M /dev/urandom > output; cp -a . "+control)
	saved := h.runTine("checkpoint", mount.Workspace)
	h.runScript(mount.Path, "rm -r top; echo edit > file; ! head -c 20M /dev/urandom > output")
	h.requireRestore(mount, saved, control)
	h.runScript(mount.Path, "! head -c 8M /dev/urandom > more")
	h.requireRestore(mount, mount, source)

	mount = h.runTine("fork", "main")
	h.runScript(mount.Path, "echo edit > file; mkdir many; cd many; seq 16500 | xargs touch || true")
	h.waitUntil("the inode limit", func() bool {
		return h.newCommand(mount.Path, "sh", "-c", ": >> many/1").Run() != nil
	})
	h.requireRestore(mount, mount, source)
}

func TestRestoredDirectoriesSurviveRestarts(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	control := h.importScript("main", "mkdir -p top/{a,b}; echo data | tee top/{a,b}/file")
	mount := h.runTine("fork", "main", "--name", "job")
	h.runScript(mount.Path, "rm -r top")
	h.runTine("restore", "job", "main")
	h.killWorker()
	requireEqualContents(t, control, mount.Path)
	const listTimes = "find . -printf '%p %T@\n' | sort"
	times := h.runScript(mount.Path, listTimes)

	h.killDaemonAndWatchdog()
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState("job", "writable")
	require.Equal(t, times, h.runScript(mount.Path, listTimes))
	require.Empty(t, h.runTine("status", "job").Changes)
	for _, path := range []string{control, mount.Path} {
		h.runScript(path, "mv top/a moved; echo edit >> top/b/file")
	}
	h.runTine("unmount", "job", "--checkpoint")
	requireEqualContents(t, control, h.runTine("mount", "job").Path)
	h.runTine("unmount", "job") // That mount has a view of its own.
	h.waitUntil("the deletion of the views", func() bool { return h.runScript(h.node.DataDirectory, "ls views") == "" })
}

func generateEdits(random *rand.Rand) string {
	choosePath := func() string {
		names := make([]string, 1+random.IntN(3))
		for index := range names {
			names[index] = string(rune('a' + random.IntN(3)))
		}
		return strings.Join(names, "/")
	}
	var script strings.Builder
	for range 1 + random.IntN(6) {
		commands := []string{
			"echo %[3]d > %[1]s",
			"echo %[3]d > %[1]s",
			"mkdir -p %[1]s",
			"rm -r %[1]s",
			"mv -T %[1]s %[2]s",
			"mv -T %[1]s %[2]s",
			"ln -T %[1]s %[2]s",
			"ln -sT %[3]d %[1]s",
			"chmod 7%[3]d %[1]s",
			"touch -h %[1]s",
			"find %[1]s -type f -delete",
		}
		fmt.Fprintf(
			&script,
			commands[random.IntN(len(commands))]+" || true\n",
			choosePath(),
			choosePath(),
			10*random.IntN(8)+random.IntN(8),
		)
	}
	return script.String()
}

func TestRandomRestoresEqualTheirCheckpoints(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1})
			random := rand.New(rand.NewPCG(seed, 0))
			// The large sparse files make restores swap live directories too.
			copies := []string{
				h.importScript("main", `touch Makefile; mkdir -p {a,b}/{a,b}; echo base | tee {a,b}/{a,b}/{a,b} c
				ln a/b/a a/c; ln c b/b/c
				truncate -s 70M {a,b}/a/large`),
			}
			mount := h.runTine("fork", "main", "--name", "job")
			saved := []reply{mount}
			for range 40 {
				h.runScript(mount.Path, generateEdits(random))
				switch index := random.IntN(len(saved)); random.IntN(10) {
				case 0, 1, 2:
					saved = append(saved, h.runTine("checkpoint", "job"))
					copies = append(copies, h.newDirectory())
					h.runScript(mount.Path, "cp -a --sparse=always . "+copies[len(copies)-1])
				case 3:
					h.killWorker()
					h.waitForState("job", "writable")
				default:
					h.requireRestore(mount, saved[index], copies[index])
				}
			}
		})
	}
}
