package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// operation changes the tree at a root.
type operation struct {
	description string
	apply       func(root string) error
}

func generatePath(random *rand.Rand) string {
	path := ""
	for range 1 + random.IntN(3) {
		path += "/" + string(rune('a'+random.IntN(3)))
	}
	return path
}

func writeAt(path string, flags int, data []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW|flags, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

func generateOperation(random *rand.Rand) operation { return generateOperationOn(random, generatePath) }

// generateOperationOn draws the operation's paths from generatePath.
func generateOperationOn(random *rand.Rand, generatePath func(*rand.Rand) string) operation {
	path := generatePath(random)
	other := generatePath(random)
	otherTop := "/" + strings.Split(other, "/")[1]
	data := make([]byte, random.IntN(1<<random.IntN(20)))
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(data)
	number := random.Int64N(1 << random.IntN(21))
	operations := []operation{
		{"create", func(root string) error { return writeAt(root+path, os.O_CREATE|os.O_TRUNC, data, 0) }},
		{"write", func(root string) error { return writeAt(root+path, os.O_CREATE, data, number) }},
		{"truncate", func(root string) error { return os.Truncate(root+path, number) }},
		{"mkdir", func(root string) error { return os.Mkdir(root+path, 0o755) }},
		{"mkdir -p", func(root string) error { return os.MkdirAll(root+filepath.Dir(path), 0o750) }},
		{"remove", func(root string) error { return os.Remove(root + path) }},
		{"remove -r", func(root string) error { return os.RemoveAll(root + path + otherTop) }},
		{"rename", func(root string) error { return syscall.Rename(root+path, root+other) }},
		{"rename to top", func(root string) error { return syscall.Rename(root+path, root+otherTop) }},
		{"symlink", func(root string) error { return os.Symlink(fmt.Sprint("dangling/", number), root+path) }},
		{"link", func(root string) error { return os.Link(root+path, root+other) }},
		{"chmod", func(root string) error { return syscall.Chmod(root+path, uint32(number&0o1777)) }},
		{"utimes", func(root string) error { return os.Chtimes(root+path, time.Time{}, time.Unix(number, number)) }},
	}
	chosen := operations[random.IntN(len(operations))]
	chosen.description = fmt.Sprint(chosen.description, " ", path, " ", other)
	return chosen
}

func getErrno(err error) (errno syscall.Errno) {
	errors.As(err, &errno)
	return errno
}

// model is a mount, and a local directory that has had the same operations.
type model struct {
	host        host
	mount       reply
	local       string
	checkpoints map[string]string
}

func (m *model) copyLocal(source string) string {
	target := m.host.newDirectory()
	m.host.runScript(source, "cp -a . "+target)
	return target
}

func (m *model) saveCheckpoint() string {
	saved := m.host.runTine("checkpoint", m.mount.Workspace)
	ref := fmt.Sprint(saved.Workspace, "@", saved.Sequence)
	m.checkpoints[ref] = m.copyLocal(m.local)
	return ref
}

// moveTo continues in a new mount, which must equal the old one exactly.
func (m *model) moveTo(next host, open func() reply) {
	expected := describeTree(m.host.T, m.mount.Path, true)
	m.local = m.copyLocal(m.checkpoints[m.saveCheckpoint()])
	m.host.runTine("unmount", m.mount.Workspace)
	m.host = next
	m.mount = open()
	require.Equal(m.host, expected, describeTree(m.host.T, m.mount.Path, true))
}

func TestRandomOperationsMatchALocalDirectory(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{})
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			hosts := []host{first.withTest(t), second.withTest(t)}
			m := &model{host: hosts[0], checkpoints: map[string]string{}}
			m.local = m.host.importScript(
				fmt.Sprint("base", seed), "mkdir -p {a,b}/{a,b}; for d in */*; do echo $d > $d/c; done",
			)
			m.mount = m.host.runTine("fork", fmt.Sprint("base", seed))
			for range 40 {
				for range random.IntN(40) {
					next := generateOperation(random)
					require.Equal(
						t, getErrno(next.apply(m.local)), getErrno(next.apply(m.mount.Path)), next.description,
					)
				}
				switch next := hosts[random.IntN(2)]; random.IntN(6) {
				case 0:
					m.moveTo(next, func() reply { return next.runTine("fork", m.mount.Workspace) })
				case 1:
					m.moveTo(next, func() reply { return next.runTine("mount", m.mount.Workspace) })
				default:
					m.saveCheckpoint()
				}
				requireEqualContents(t, m.local, m.mount.Path)
			}
			for ref, expected := range m.checkpoints {
				exported := m.host.newDirectory()
				m.host.runTine("export", ref, exported)
				requireEqualContents(t, expected, exported)
			}
		})
	}
}
