package gitrepo_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gittest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestImportGivesACleanCheckout(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		for _, format := range []string{"sha1", "sha256"} {
			trunk := newTrunk(t, shell, "--object-format="+format)
			trunk.commit(`mkdir -p a/b a.b a0; ` +
				`for name in a/b/c a.b/c a0/c a- 'two words' "$(printf 'line\nbreak\377')"; do echo 1 >"$name"; done
				: >empty; ln -s /nowhere link; echo 1 >tool; chmod +x tool; head -c 5000000 /dev/urandom >large`)
			trunk.importRevision("", false)
			trunk.verifyHead()
			trunk.commit(`rm -r a/b a- link; echo 2 >a/b; mkdir a-; echo 2 >a-/c; echo 2 >link; chmod -x tool`)
			trunk.importRevision("main", false)
			exported := trunk.verifyHead()
			require.Equal(
				t, "## main...origin/main\n2", shell.Run(t, exported, "git status -sb; git rev-list --count HEAD"),
			)
		}
	})
}

func TestRandomHistoryKeepsMtimesAndFewPacks(t *testing.T) {
	t.Parallel()
	trunk := newTrunk(t, gittest.Shell{}, "")
	random := rand.New(rand.NewPCG(5, 6))
	var previous snapshottest.Files
	var latest time.Time
	for round := range 75 {
		script := ""
		for range 1 + random.IntN(4) {
			path := "."
			for range 1 + random.IntN(3) {
				script += fmt.Sprintf("[ ! -L %[1]s ] && [ -d %[1]s ] || { rm -f %[1]s; mkdir %[1]s; }\n", path)
				path += "/" + []string{"a", "a.b", "a0", "b"}[random.IntN(4)]
			}
			operations := []string{
				"rm -rf %[1]s",
				"rm -rf %[1]s; echo %[2]d >%[1]s",
				"rm -rf %[1]s; ln -s %[2]d %[1]s",
				"[ -e %[1]s -o -L %[1]s ] || echo %[2]d >%[1]s",
			}
			script += fmt.Sprintf(operations[random.IntN(4)]+" # %[2]d\n", path, random.IntN(3))
		}
		trunk.importRevision(trunk.commit(script), false)
		current := trunk.readFiles()
		packCount := 0
		for path, file := range current {
			if strings.HasSuffix(path, ".pack") {
				packCount++
			}
			if old := previous[path]; file.Type == tree.Directory || strings.HasPrefix(path, ".git/") {
				continue
			} else if old.Type == file.Type && old.Data == file.Data {
				require.Equal(t, old.ModTime, file.ModTime, path)
			} else {
				require.True(t, file.ModTime.Time().After(latest), path)
			}
		}
		require.Equal(t, 1+round/64+round/8%8+round%8, packCount)
		previous = current
		latest = current[""].ModTime.Time()
		if round%4 == 0 {
			trunk.verifyHead()
		}
	}
}

func TestMtimeIsLaterEvenIfTheClockIsBehind(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.importRevision(trunk.commit("echo 1 >file"), false)
	future := time.Now().Add(time.Hour)
	trunk.request.Head.ModTime = tree.NewTimestamp(future)
	trunk.importRevision(trunk.commit("echo 2 >file"), false)
	require.True(t, trunk.readFiles()["file"].ModTime.Time().After(future))
}

func TestTrunkMovesBackOnlyByForce(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	first := trunk.commit("echo 1 >kept")
	trunk.importRevision(first, false)
	keptFile := trunk.readFiles()["kept"]
	second := trunk.commit("echo secret >file")
	trunk.importRevision(second, false)
	for _, late := range []string{first, second} {
		hasMoved, err := trunk.tryImport(late, false)
		require.NoError(t, err)
		require.False(t, hasMoved)
	}
	rewritten := trunk.commit("git reset -q --hard HEAD~; echo public >file")
	trunk.run("git reflog expire --expire=now --all; git gc -q --prune=now")
	_, err := trunk.tryImport(rewritten, false)
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	require.ErrorContains(t, err, "--force")

	// verifyHead fails on an unreachable object, such as those of the abandoned commit.
	for _, commit := range []string{rewritten, first, trunk.commit("git checkout -q --orphan unrelated")} {
		trunk.importRevision(commit, true)
		trunk.verifyHead()
		require.Equal(t, keptFile, trunk.readFiles()["kept"])
	}
}

func TestAncestorFromARepositoryWithoutTheHeadIsNoOp(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	first := trunk.commit("echo 1 >file")
	trunk.importRevision(trunk.commit("echo 2 >file"), false)
	trunk.run("git reset -q --hard HEAD~; git reflog expire --expire=now --all; git gc -q --prune=now")
	hasMoved, err := trunk.tryImport(first, false)
	require.NoError(t, err)
	require.False(t, hasMoved)
}

func TestImportReplacesAHeadThatIsNoImport(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	files := snapshottest.Files{
		"other":                  snapshottest.NewFile("x"),
		".git/objects/pack/junk": snapshottest.NewFile("x"),
		".git/MERGE_HEAD":        snapshottest.NewFile("x"),
	}
	result, err := snapshot.Build(t.Context(), trunk.request.Reader, files.GetChange(), snapshot.BuildConfig{
		Packs: trunk.packs.GetWriterConfig(),
	})
	require.NoError(t, err)
	trunk.request.Head = &result.Root
	trunk.importRevision(trunk.commit("echo 1 >file"), false)
	trunk.verifyHead()
	for path := range files {
		require.NotContains(t, trunk.readFiles(), path)
	}
}

func TestSubmodulesAndEmptyTrees(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.importRevision(trunk.commit(""), false)
	trunk.verifyHead()
	trunk.importRevision(trunk.commit("mkdir module emptied; echo 1 | tee module/file >emptied/file"), false)
	commit := trunk.run(`empty=$(git mktree </dev/null)
		git commit-tree -p HEAD -m change $(printf '160000 commit %s\tmodule\n040000 tree %s\temptied\n' ` +
		`$(git rev-parse HEAD) $empty | git mktree)`)
	trunk.importRevision(commit, false)
	require.Equal(
		t, "./module", trunk.shell.Run(t, trunk.verifyHead(), "find . -mindepth 1 -name .git -prune -o -print"),
	)
}

func TestShallowSource(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.commit("echo 1 >file")
	trunk.commit("echo 2 >file")
	clone := t.TempDir()
	trunk.run("git clone -q --bare --depth 1 file://$PWD " + clone)
	trunk.request.Repository = clone
	for expectedCount, fetchOptions := range []string{"", "", "--unshallow"} {
		trunk.commit("echo more >>file")
		trunk.shell.Run(t, clone, "git fetch -q "+fetchOptions+" origin main:main")
		trunk.importRevision("", false)
		require.Equal(
			t, []string{"2", "3", "5"}[expectedCount],
			trunk.shell.Run(t, trunk.verifyHead(), "git rev-list --count HEAD"),
		)
	}
}

func TestLargeIndexLoadsInBlocks(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		trunk := newTrunk(t, shell, "")
		// The ID of this blob starts with two zero bytes, which starts a block.
		commit := trunk.run(`blob=$(echo ` + blockBoundaryContent +
			` | git hash-object -w --stdin); case $blob in 0000*) ;; *) exit 1;; esac
			files=$(seq -f "100644 blob $blob	file-%g" 100 | git mktree)
			git commit-tree -m change $(seq -f "040000 tree $files	directory-%g" 300 | git mktree)`)
		trunk.importRevision(commit, false)
		index := trunk.readFiles()[".git/index"].Data
		require.Contains(t, index, "IEOT")
		script := `cat >.git/index; for threads in 1 3; do ` +
			`git -c index.threads=$threads diff-index --cached --quiet ` + trunk.request.HeadCommit + `; ` +
			`git -c index.threads=$threads ls-files | sort -u | grep -c '^directory-[0-9]*/file-[0-9]*$'; done`
		command := shell.NewCommand(trunk.source, script)
		command.Stdin = strings.NewReader(index)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, "30000\n30000\n", string(output))
	})
}

const blockBoundaryContent = "119132"

func TestRepeatedEmptyTreesAreBounded(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	const functions = `
		# repeat_tree prints a tree with $2 names for the tree $1, and with the entry $3.
		repeat_tree() { { seq -f "040000 tree $1	%g" $2; [ -z "$3" ] || echo "$3"; } | git mktree; }
		tree=$(git mktree </dev/null); file="100644 blob $(echo 1 | git hash-object -w --stdin)	file"
	`
	trunk.importRevision(trunk.run(functions+`for level in $(seq 9); do tree=$(repeat_tree $tree 10 ''); done
		git commit-tree -m empty $(repeat_tree $tree 10 "$file")`), false)
	require.Equal(t, "1\n", trunk.readFiles()["file"].Data)
	_, err := trunk.tryImport(trunk.run(functions+
		`git commit-tree -m wide $(repeat_tree $(repeat_tree $tree 2000 "$file") 2000 '')`), true)
	require.ErrorIs(t, err, errcode.LimitExceeded)
}
