package git_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

const (
	differentialStepCount = 120

	// differentialSetup adds a build with one saved and one excluded output.
	differentialSetup = `umask 022; mkdir author; cd author; ` + gittest.SourceScript + `
		mkdir src; echo 1 >src/1; echo 2 >src/2; echo /build/ >>.gitignore
		printf 'all: saved.o build/output\nsaved.o build/output: src/1 src/2\n\tmkdir -p build; cat $^ >$@\n' >Makefile
		git add -A; git commit -q --amend -m build; cd ..
		tine import --git author main --exclude /build/
		mkdir plain; git clone -q author plain/checkout; cp -a plain/checkout plain/0`

	// buildScript waits for the clock to pass the outputs' mtime, since make could not see an edit before that.
	buildScript = `make -s; cat saved.o build/output
		until touch ../clock; [ ../clock -nt saved.o -a ../clock -nt build/output ]; do :; done`

	statusWithoutMonitor = `git -c core.fsmonitor=false status --porcelain`

	// listFiles prints the type, execute bit and content of every file that is not git's or the build's.
	listFiles = `find . -name .git -prune -o -name build -prune -o -name saved.o -o ! -type d -printf '%p %y %l' \
		\( -perm -100 -printf 'x' -o -true \) \( -type f -execdir cksum {} \; -o -printf '\n' \) | sort`
)

// lowerFilesystemOperations depend on the hard links and the stat data that only the real lower filesystem has.
var lowerFilesystemOperations = []string{
	`test ! -L $p && ln -f $p $e/new`,
	`git status; git sparse-checkout set src a b/a`, `git status; git sparse-checkout disable`,
}

// savedState is a checkpoint. plain/INDEX holds a copy of the clone at the same step.
type savedState struct {
	ref string
	// stalePaths are those whose stat data was not valid in the mount.
	stalePaths []string
}

// differentialRun applies each step to a mount and to a plain clone.
type differentialRun struct {
	fixture
	random  *rand.Rand
	history []string
	states  []savedState
	// mountPath and hostPrefix select the current mount, which belongs to ownerID, as does the clone.
	mountPath, hostPrefix string
	ownerID               int
}

// TestMountAgreesWithAPlainClone runs random git commands, edits, builds, checkpoints, restores and forks on a cluster.
// The clone is copied for a checkpoint, and replaced by such a copy for a restore or a fork.
func TestMountAgreesWithAPlainClone(t *testing.T) {
	t.Parallel()
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		gittest.RunWithEachSeed(t, func(t *testing.T, random *rand.Rand) {
			r := &differentialRun{fixture: newFixture(t, shell), random: random, states: []savedState{{ref: "main"}}}
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(r.history, "\n"))
				}
			}()
			r.run(differentialSetup)
			r.fork(0)
			for step := range differentialStepCount {
				r.runStep(step)
			}
			r.compare(gittest.Observation + "; git diff HEAD; " + listFiles + "; " + buildScript)
		})
	})
}

func (r *differentialRun) runStep(step int) {
	switch choice := r.random.IntN(40); {
	case choice < 2:
		r.saveCheckpoint()
	case choice < 3:
		r.fork(r.saveCheckpoint())
	case choice < 4:
		r.fork(r.random.IntN(len(r.states)))
	case choice < 7:
		r.restore(r.random.IntN(len(r.states)))
	case choice < 10:
		r.compare(fmt.Sprintf("echo %d >>src/%d", step, 1+step%2))
	case choice < 14:
		r.compare(buildScript)
	default:
		observations := []string{
			"", "git status --porcelain", statusWithoutMonitor, "git diff HEAD", gittest.Observation,
		}
		operation := gittest.GenerateOperation(r.random, step, lowerFilesystemOperations...)
		r.compare(operation + "\n" + observations[r.random.IntN(len(observations))])
	}
}

// runAsOwner runs script in directory as the current owner.
func (r *differentialRun) runAsOwner(directory, script string) string {
	r.Helper()
	shell := r.shell
	shell.Credential = &syscall.Credential{Uid: uint32(r.ownerID), Gid: uint32(r.ownerID)}
	return shell.Run(r, filepath.Join(r.cluster.ScratchDirectory, directory), script)
}

func (r *differentialRun) compare(script string) {
	r.Helper()
	r.history = append(r.history, script)
	require.Equal(r, r.runAsOwner("plain/checkout", script), r.runAsOwner(r.mountPath, script))
}

func (r *differentialRun) saveCheckpoint() (index int) {
	index = len(r.states)
	r.history = append(r.history, fmt.Sprintf("# checkpoint %d", index))
	r.run(fmt.Sprintf("cp -a plain/checkout plain/%d", index))
	ref := r.run(r.hostPrefix + "tine checkpoint --quiet " + r.mountPath)
	r.states = append(r.states, savedState{ref: ref, stalePaths: r.listStalePaths()})
	return index
}

func (r *differentialRun) fork(index int) {
	r.mountPath = fmt.Sprintf("fork%d/checkout", len(r.history))
	r.hostPrefix = []string{"", "on_host1 "}[r.random.IntN(2)]
	r.ownerID = []int{0, 4242}[r.random.IntN(2)]
	r.history = append(r.history, fmt.Sprintf("# fork %d for user %d", index, r.ownerID))
	r.run(fmt.Sprintf("install -d -o %[1]d $(dirname %[2]s); %[3]stine fork %[4]s %[2]s --owner %[1]d:%[1]d",
		r.ownerID, r.mountPath, r.hostPrefix, r.states[index].ref))
	r.compareWithState(index)
}

func (r *differentialRun) restore(index int) {
	r.history = append(r.history, fmt.Sprintf("# restore %d", index))
	r.run(r.hostPrefix + "tine restore " + r.mountPath + " " + r.states[index].ref)
	r.compareWithState(index)
}

// compareWithState resets the clone to a state that the mount has just taken. A copy has no valid stat data, so the
// mount's is compared with what was valid at the checkpoint.
func (r *differentialRun) compareWithState(index int) {
	r.run(fmt.Sprintf(`rm -rf plain/checkout plain/saved plain/clock plain/status; cp -a plain/%d plain/checkout
		rm -rf plain/checkout/build
		chown -hR %[2]d:%[2]d plain plain/checkout`, index, r.ownerID))
	r.runAsOwner("plain/checkout", "git update-index -q --unmerged --refresh >/dev/null || true")
	require.Subset(r, r.states[index].stalePaths, r.listStalePaths())
	r.compare(gittest.Observation + "; " + listFiles)
}

// listStalePaths returns the entries of the mount's index whose stat data differs from the file's in any field that a
// git can compare.
func (r *differentialRun) listStalePaths() (paths []string) {
	root := filepath.Join(r.cluster.ScratchDirectory, r.mountPath)
	data, err := os.ReadFile(filepath.Join(root, ".git/index"))
	require.NoError(r, err)
	index, err := gitindex.Open(strings.NewReader(string(data)), int64(len(data)))
	require.NoError(r, err)
	entries := index.NewScanner()
	for entries.Scan() {
		var status unix.Stat_t
		err := unix.Lstat(filepath.Join(root, string(entries.Entry.Path)), &status)
		if live := gitindex.NewStat(&status); err != nil || !live.IsSameVersion(entries.Entry.Stat) ||
			live.Owner != entries.Entry.Stat.Owner {
			paths = append(paths, string(entries.Entry.Path))
		}
	}
	require.NoError(r, entries.Err())
	return paths
}
