package e2e

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const linkedTreeScript = `mkdir -p a/b c/d e; echo one > a/b/one; seq 90000 > a/two; ln -s one a/b/symlink
	echo plain > e/plain; ln a/b/one c/d; ln a/b/one e; ln a/two c; ln -P a/b/symlink e`

// restartHost kills the whole daemon, and waits until it has mounted workspace again on a new lower filesystem.
func (h host) restartHost(workspace string) {
	h.Helper()
	h.killDaemonAndWatchdog()
	require.NoError(h, h.cluster.Start(h.Context(), h.node.Name))
	h.waitForState(workspace, "writable")
}

func TestHardLinksSurviveExportAndImport(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	outside := first.newDirectory()
	// The long path does not fit into a stored link.
	local := first.importScript("main", linkedTreeScript+`; deep=$(printf '%0200d/' 1 2 3 4 5 6); mkdir -p $deep
		ln a/two $deep; ln e/plain `+outside)
	first.runScript(outside, "rm plain")
	exported := first.newDirectory()
	extracted := first.newDirectory()
	second.runTine("export", "main", exported)
	second.runScript(extracted, "tine export main - | tar -xp")
	mount := second.runTine("fork", "main")
	for _, path := range []string{exported, extracted, mount.Path} {
		requireEqualContents(t, local, path)
	}
	require.Equal(t, mount.Digest, second.runTine("import", mount.Path, "from-mount").Digest)
	readOnly := first.runTine("mount", "main@1", first.newDirectory(), "--read-only")
	requireEqualTrees(t, local, readOnly.Path)

	for _, root := range []string{local, mount.Path} {
		second.runScript(root, "echo more >> c/two")
	}
	second.runTine("checkpoint", mount.Workspace)
	requireEqualContents(t, local, first.runTine("fork", mount.Workspace).Path)
	changes := second.runTine("diff", "main", mount.Workspace).Changes
	require.Len(t, changes, 3)
	require.Contains(t, changes, change{"a/two", "modified"})

	// A patch has no links, so a new name changes only that name.
	before := second.runTine("checkpoint", mount.Workspace)
	second.runScript(mount.Path, "ln e/plain second")
	second.runTine("checkpoint", mount.Workspace)
	script := fmt.Sprintf("tine diff --patch %s@%d %[1]s | grep ^diff", mount.Workspace, before.Sequence)
	require.Equal(t, "diff --git a/second b/second\n", second.runScript("", script))
}

func TestChangedHardLinkSurvivesARestart(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	local := first.importScript("main", linkedTreeScript)
	mount := first.runTine("fork", "main")
	// Afterwards the layer has the new content of "one" under no name at all.
	for _, script := range []string{"echo more | tee -a a/b/one a/two; rm a/b/one", "echo again | tee -a e/one c/two"} {
		first.runScript(local, script)
		first.runScript(mount.Path, script)
		first.restartHost(mount.Workspace)
		requireEqualContents(t, local, mount.Path)
	}
	first.runTine("checkpoint", mount.Workspace)
	requireEqualTrees(t, mount.Path, second.runTine("fork", mount.Workspace).Path)
}

func TestExcludedNameOfAHardLinkKeepsItsSavedContent(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "mkdir build source; echo old > source/a; ln source/a source/b; ln source/a build")
	mount := first.runTine("fork", "main", "--exclude", "/build/")
	first.runScript(mount.Path, "touch build/output")
	require.Empty(t, first.runTine("status", mount.Workspace).Changes)
	first.runScript(mount.Path, "echo new > build/a")
	first.runTine("checkpoint", mount.Workspace)
	fork := second.runTine("fork", mount.Workspace).Path
	output := second.runScript(fork, "cat build/a source/a; echo newer > source/a; cat source/b")
	require.Equal(t, "old\nnew\nnewer\n", output)
}

func TestLastNameLosesItsLinkAfterAScanThatSawNoName(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	mount := first.runTine("fork", "main", "--exclude", "/excluded/")
	first.runScript(mount.Path, `mkdir directory; ln -s target directory/first; ln -P directory/{first,second}
		tine checkpoint; mv directory excluded; tine status; rm excluded/second; mv excluded directory
		tine checkpoint`)
	requireEqualTrees(t, mount.Path, second.runTine("fork", mount.Workspace).Path)
}

func TestRemovingAndRenamingNamesUploadsNoContent(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	local := first.importScript("main", `mkdir store
		for name in 1 2 3 4; do head -c 5M /dev/urandom > store/$name; done; cp store/1 single; cp -al store modules`)
	mount := first.runTine("fork", "main")
	for _, script := range []string{
		"rm -r modules", "mv store/1 moved; chmod 600 store/2", "cp -al store again; ln single again",
	} {
		first.runScript(local, script)
		first.runScript(mount.Path, script)
		require.Less(t, first.runTine("checkpoint", mount.Workspace).UploadedBytes, uint64(5000))
		requireEqualContents(t, local, second.runTine("fork", mount.Workspace).Path)
	}
}

// An overlay with metacopy would set each mtime at the open, and reject the last two calls with EXDEV.
func TestChangesOfMetadataMatchExt4InASnapshotWithHardLinks(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	long := strings.Repeat("d", 200) + "/" + strings.Repeat("f", 100)
	local := h.importScript("main", `long=`+long+`; mkdir $(dirname $long)
		echo data | tee first moved mode linked $long > ${long}2; ln first second; touch -d @1000 *`)
	for _, root := range []string{local, h.runTine("fork", "main").Path} {
		output := h.runScript(root, `long=`+long+`; mv moved file; chmod 600 mode; ln linked name; rm second
			for name in file mode name first; do : >> $name; stat -c %Y $name; done
			python3 -c "import os; os.link('$long', 'short'); os.rename('${long}2', 'short2')"`)
		require.Equal(t, "1000\n1000\n1000\n1000\n", output)
	}
}

func TestHardLinkWithNoNameInTheLayerObeysTheLease(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	first.importScript("main", "echo base | tee open > closed; mkdir other; ln open closed other")
	mount := second.runTine("fork", "main", "--name", "job")
	run, stop := second.startShell(mount.Path)
	defer stop()
	require.Equal(t, "0", run("exec 3>> open; echo one >> closed; rm open closed; echo one >&3; echo $?"))

	require.NoError(t, first.cluster.Kill(t.Context(), "server0"))
	second.waitForState("job", "read_only")
	second.evictInodes(mount.Path)
	const write = "echo two >&3; a=$?; echo two >> other/closed; echo $a $?"
	require.Equal(t, "1 1", run(write))
	require.NoError(t, first.cluster.Start(t.Context(), "server0"))
	second.waitForState("job", "writable")
	require.Equal(t, "0 0", run(write))

	first.runTine("mount", "job", "--force")
	second.requireError("fenced", "rescue", "checkpoint", "job")
	second.runTine("rescue", "job", "--name", "rescued")
	output := first.runScript(first.runTine("fork", "rescued").Path, "echo $(cat other/open other/closed)")
	require.Equal(t, "base one two base one two\n", output)
}

// generateLinkOperation returns a command that is valid, or fails alike, in any tree equal to the one at root.
func generateLinkOperation(t *testing.T, random *rand.Rand, root string, step int) string {
	directories := []string{"."}
	var leaves, files []string
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || path == ".":
		case entry.IsDir():
			directories = append(directories, path)
		case entry.Type().IsRegular():
			files = append(files, path)
			fallthrough
		default:
			leaves = append(leaves, path)
		}
		return err
	}))
	pick := func(paths []string) string { return paths[random.IntN(len(paths))] }
	newPath := filepath.Join(pick(directories), string(rune('m'+random.IntN(4))))
	if len(files) < 3 {
		return fmt.Sprintf("echo %d > %s%[1]d", step, newPath)
	}
	operations := []string{
		fmt.Sprintf("ln -PTf %s %s", pick(leaves), newPath),
		fmt.Sprintf("ln -P %s %s%d", pick(leaves), newPath, step),
		fmt.Sprintf("echo %d >> %s", step, pick(files)),
		fmt.Sprintf("file=%s; echo %d >> $file; rm $file", pick(files), step),
		fmt.Sprintf("chmod 6%d0 %s", random.IntN(8), pick(files)),
		"rm " + pick(leaves),
		fmt.Sprintf("mv -T %s %s", pick(leaves), newPath),
		fmt.Sprintf("echo %d > new; mv -T new %s", step, pick(leaves)),
		fmt.Sprintf("mv -T %s %s", pick(directories), newPath),
		fmt.Sprintf("directory=%s; mv -T $directory away; mv -T %s $directory; mv -T away %s",
			pick(directories), pick(directories), newPath),
		fmt.Sprintf("mkdir %s%d; ln -P %s %s %[1]s%[2]d", newPath, step, pick(leaves), pick(leaves)),
		"mkdir " + newPath,
		"touch -h " + pick(leaves),
	}
	if directory := pick(directories); random.IntN(25) == 0 && directory != "." {
		return "rm -r " + directory
	}
	return pick(operations)
}

// The digest of a checkpoint must equal that of an import of the mount, which knows nothing of the layer.
func TestRandomHardLinkOperationsMatchExt4(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			h, other := startHosts(t, devcluster.Options{ServerCount: 1})
			local := h.importScript("main", linkedTreeScript+"; mkdir f; cp -al a c f; cp -r a g")
			mount := h.runTine("fork", "main")
			var history []string
			// savedRef is a checkpoint to restore, and savedCopy a copy of its files.
			savedRef := ""
			savedCopy := h.newDirectory()
			isRestored := false
			defer func() { t.Log(strings.Join(history, "\n")) }()
			for step := range 150 {
				operation := generateLinkOperation(t, random, local, step)
				history = append(history, operation)
				script := "set +e; { " + operation + "; } 2> /dev/null; echo $?"
				require.Equal(t, h.runScript(local, script), h.runScript(mount.Path, script))
				action := random.IntN(40)
				history = append(history, fmt.Sprint("# action ", action))
				switch {
				case action < 12:
					saved := h.runTine("checkpoint", mount.Workspace)
					requireEqualContents(t, local, mount.Path)
					if isRestored { // The mount shows other mtimes than the checkpoint has.
						fork := other.runTine("fork", mount.Workspace)
						requireEqualContents(t, local, fork.Path)
						require.Equal(t, other.runTine("import", fork.Path, "expected").Digest, saved.Digest)
						other.runTine("discard", fork.Workspace)
					} else {
						require.Equal(t, h.runTine("import", mount.Path, "expected").Digest, saved.Digest)
					}
					if action < 2 {
						savedRef = fmt.Sprint(saved.Workspace, "@", saved.Sequence)
						h.runScript(savedCopy, "find . -mindepth 1 -delete; cp -a "+local+"/. .")
					}
				case action < 15:
					h.runTine("status", mount.Workspace)
				case action < 19:
					h.evictInodes(mount.Path)
				case action < 22:
					ref := h.runTine("unmount", "--checkpoint", mount.Workspace).Workspace
					h, other = other, h
					mount = h.runTine("fork", ref)
					isRestored = false
				case action > 37 && savedRef != "":
					h.runTine("restore", mount.Workspace, savedRef)
					h.runScript(local, "find . -mindepth 1 -delete; cp -a "+savedCopy+"/. .")
					isRestored = true
				case action == 22:
					h.restartHost(mount.Workspace)
				}
			}
			h.runTine("checkpoint", mount.Workspace)
			requireEqualContents(t, local, other.runTine("fork", mount.Workspace).Path)
		})
	}
}

// A package manager such as pnpm installs a local dependency as hard links to its source.
func TestEditOfALinkedDependencyTakesEffectInAFork(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	local := first.importScript("main", `mkdir library application; echo 'value = "old"' > library/module.py`)
	parent := first.runTine("fork", "main")
	for _, root := range []string{local, parent.Path} {
		first.runScript(root, "cp -al library application")
	}
	first.runTine("checkpoint", parent.Workspace)
	for _, root := range []string{local, second.runTine("fork", parent.Workspace).Path} {
		require.Equal(t, "new\n", second.runScript(root, `echo 'value = "new"' > library/module.py
			cd application; /usr/bin/python3 -Bc 'import library.module; print(library.module.value)'`))
	}
}

func TestGitSeesAWriteThroughAnotherName(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.newDirectory()
	first.runScript(source, `git init -q; mkdir a b; echo same | tee a/file > b/file; git add .
		git -c user.name=n -c user.email=e commit -qm first`)
	first.runTine("import", "--git", source, "main")
	parent := first.runTine("fork", "main")
	for _, root := range []string{source, parent.Path} {
		require.Empty(t, first.runScript(root, "ln -f a/file b/file; git status --short"))
	}
	first.runTine("checkpoint", parent.Workspace)
	for _, root := range []string{source, second.runTine("fork", parent.Workspace).Path} {
		require.Equal(t, " M a/file\n M b/file\n",
			second.runScript(root, "git status --short; git status --short; echo edit > a/file; git status --short"))
	}
}
