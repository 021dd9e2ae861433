package e2e

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// generatePolicyPath returns a path at which a rename or a link often changes what a checkpoint leaves out.
func generatePolicyPath(random *rand.Rand) (path string) {
	for _, names := range [][]string{
		{"a", "b", ".git", "build"},
		{"secret", "refs", "build", ".git", "index.lock"},
		{"a", "build", "x.lock", "index.lock"},
	}[:1+random.IntN(3)] {
		path += "/" + names[random.IntN(len(names))]
	}
	return path
}

var lockPattern = regexp.MustCompile(`^(index\.lock|refs/.*\.lock)$`)

// isLeftOut is the policy for the patterns build/ and /a/secret, and for the names of generatePolicyPath.
func isLeftOut(path string, isDirectory bool) bool {
	const gitDirectory = "/.git/"
	if index := strings.LastIndex(path, gitDirectory); index >= 0 {
		return !isDirectory && lockPattern.MatchString(path[index+len(gitDirectory):])
	}
	return path == "/a/secret" || isDirectory && filepath.Base(path) == "build"
}

// eventModel is a model whose workspace excludes paths, and whose cluster suffers events between its operations.
type eventModel struct {
	model
	random       *rand.Rand
	other, clone host
	socket       string
	rescueCount  int
}

func (m *eventModel) applyOperations() {
	for range 10 + m.random.IntN(40) {
		next := generateOperationOn(m.random, generatePolicyPath)
		require.Equal(m.host, getErrno(next.apply(m.local)), getErrno(next.apply(m.mount.Path)), next.description)
	}
}

// copySaved returns a copy of what a checkpoint must hold now.
func (m *eventModel) copySaved() string {
	saved := m.copyLocal(m.local)
	require.NoError(m.host, filepath.WalkDir(saved, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !isLeftOut(strings.TrimPrefix(path, saved), entry.IsDir()) {
			return err
		}
		if err := os.RemoveAll(path); err != nil || !entry.IsDir() {
			return err
		}
		return fs.SkipDir
	}))
	return saved
}

// requireSaved requires that another host reads one of candidates from the checkpoint saved.
func (m *eventModel) requireSaved(saved reply, candidates ...string) {
	exported := m.other.newDirectory()
	m.other.runTine("export", fmt.Sprint(saved.Workspace, "@", saved.Sequence), exported)
	actual := describeTree(m.host.T, exported, false)
	var differences []string
	for _, candidate := range candidates {
		differences = append(differences, cmp.Diff(describeTree(m.host.T, candidate, false), actual))
	}
	require.True(m.host, slices.Contains(differences, ""), strings.Join(differences, "\nor\n"))
}

// openMount continues in a new mount of the last checkpoint, which has no excluded file.
func (m *eventModel) openMount(arguments ...string) {
	m.local = m.copySaved()
	m.socket = m.host.newDirectory() + "/socket"
	m.mount = m.host.runTine(append(arguments, "--control-socket", m.socket)...)
}

func (m *eventModel) saveByControlSocket() {
	m.requireSaved(m.host.withSocket(m.socket).runTine("checkpoint", m.mount.Workspace), m.copySaved())
}

// writeDuringCheckpoint accepts either point in time, since a checkpoint whose files change captures them again.
func (m *eventModel) writeDuringCheckpoint() {
	before := m.copySaved()
	step := m.host.pauseAt("checkpoint-after-capture")
	waitForReply := m.host.startTine("checkpoint", m.mount.Path)
	step.waitUntilReached()
	m.applyOperations()
	step.resume()
	saved := waitForReply()
	require.Zero(m.host, saved.Error)
	m.requireSaved(saved, before, m.copySaved())
}

func (m *eventModel) moveToOtherHost() {
	m.host.runTine("unmount", m.mount.Path, "--checkpoint", "--discard-excluded")
	m.host, m.other = m.other, m.host
	m.openMount([]string{"fork", "mount"}[m.random.IntN(2)], m.mount.Workspace)
}

func (m *eventModel) restartOnWrongStore() {
	wrongStore := m.host.newDirectory()
	m.host.runScript(m.local, "head -c 100 /dev/urandom | tee unsaved > "+m.mount.Path+"/unsaved")
	m.host.restartWithStore(m.host.node, wrongStore)
	m.host.waitForHealth(m.host.node, "503", "no marker")
	require.NotZero(m.host, m.host.tryTine("unmount", m.mount.Path, "--checkpoint", "--discard-excluded").exitStatus)
	require.Empty(m.host, m.host.runScript(wrongStore, "find . -type f"))
	m.host.restartWithStore(m.host.node, m.host.getStoreDirectory())
	m.host.waitForState(m.mount.Path, "writable")
}

func (m *eventModel) runClone() {
	m.host.runScript(m.mount.Path, "sync -f .")
	m.clone.runScript(m.clone.node.Directory, "cp -a host.pem own.pem")
	m.host.cloneInto(m.clone)
	m.host.waitForState(m.mount.Path, "writable")
	require.NoError(m.host, m.host.cluster.Start(m.host.Context(), m.clone.node.Name))
	m.clone.requireError("fenced", "clone", "checkpoint", m.mount.Workspace)
	require.NoError(m.host, m.host.cluster.Kill(m.host.Context(), m.clone.node.Name))
	require.NoError(m.host, m.host.cluster.DetachMounts(m.host.Context(), m.clone.node.Name))
	m.clone.runScript(m.clone.node.Directory, "rm -r data; mkdir data; mv own.pem host.pem")
	require.NoError(m.host, m.host.cluster.Start(m.host.Context(), m.clone.node.Name))
}

// restoreCatalog loses a checkpoint, and rescues the mount.
func (m *eventModel) restoreCatalog() {
	rollBack := m.host.saveCatalog("restore")
	m.saveByControlSocket()
	m.applyOperations()
	rollBack()
	m.host.waitForState(m.mount.Path, "fenced")
	m.rescueCount++
	rescued := m.host.runTine("rescue", m.mount.Path, "--name", fmt.Sprint("rescued", m.rescueCount))
	m.host.runTine("discard", m.mount.Path)
	m.host.runScript("", "tine cluster resume-gc; tine gc --full-scan")
	m.requireSaved(rescued, m.copySaved())
	m.openMount("mount", rescued.Workspace)
}

func TestRandomOperationsAndEventsMatchALocalDirectory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := &eventModel{random: rand.New(rand.NewPCG(seed, 2))}
			m.host, m.other = startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 3})
			m.clone = host{T: t, cluster: m.host.cluster, node: m.host.cluster.ListNodes(devcluster.RoleHost)[2]}
			m.local = m.host.importScript("main", `mkdir -p a b/{refs,secret} .git/{refs,build}
				for d in b/* .git/*; do echo $d > $d/a; done; ln b/refs/a a/index.lock`)
			m.openMount("fork", "main", "--exclude", "build/", "--exclude", "/a/secret")
			events := slices.Repeat([]func(){m.saveByControlSocket, m.writeDuringCheckpoint, m.moveToOtherHost}, 8)
			events = append(events, m.restartOnWrongStore, m.runClone, m.restoreCatalog)
			for _, index := range m.random.Perm(len(events)) {
				m.applyOperations()
				events[index]()
				requireEqualContents(t, m.local, m.mount.Path)
			}
			m.saveByControlSocket()
		})
	}
}
