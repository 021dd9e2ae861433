package e2e

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// rollbackModel is one job under --keep-last 1 whose catalog returns to backups, and a local copy of its files.
type rollbackModel struct {
	host, verifier host
	mount          reply
	local          string
	rollBack       func()
	// digests has every acknowledged NAME@SEQUENCE.
	digests     map[string]string
	rescueCount int
}

// recordAcknowledged requires that saved has one meaning, and that another host can read all of it.
func (m *rollbackModel) recordAcknowledged(saved reply) {
	ref := fmt.Sprint(saved.Workspace, "@", saved.Sequence)
	if earlier, isKnown := m.digests[ref]; isKnown {
		require.Equal(m.host, earlier, saved.Digest, ref)
	}
	m.digests[ref] = saved.Digest
	m.verifier.runTine("verify", ref)
}

// rollBackAndRescue continues in a new workspace. Its name is one that an earlier rollback may have lost.
func (m *rollbackModel) rollBackAndRescue() {
	m.rollBack()
	m.host.waitForState(m.mount.Path, "fenced")
	name := "rescued0"
	for index := 1; m.host.tryTine("log", name).exitStatus == 0; index++ {
		name = fmt.Sprint("rescued", index)
	}
	m.recordAcknowledged(m.host.runTine("rescue", m.mount.Path, "--name", name))
	m.host.runTine("discard", m.mount.Path)
	m.host.runTine("set", name, "--keep-last", "1")
	m.mount = m.host.runTine("mount", name)
	m.rescueCount++
}

func TestRandomOperationsAcrossRestoresOfTheCatalog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			m := &rollbackModel{digests: map[string]string{}}
			m.host, m.verifier = startHosts(t, devcluster.Options{ServerCount: 1})
			m.local = m.host.importScript("main", "mkdir -p {a,b}/{a,b}; for d in */*; do echo $d > $d/c; done")
			m.mount = m.host.runTine("fork", "main", "--keep-last", "1")
			for m.rescueCount < 4 {
				for range random.IntN(20) {
					next := generateOperation(random)
					expected := getErrno(next.apply(m.local))
					require.Equal(t, expected, getErrno(next.apply(m.mount.Path)), next.description)
				}
				m.recordAcknowledged(m.host.runTine("checkpoint", m.mount.Path))
				switch draw := random.IntN(6); {
				case m.rollBack == nil || draw == 0:
					m.rollBack = m.host.saveCatalog("restore")
				case draw == 1:
					m.rollBackAndRescue()
					requireEqualContents(t, m.local, m.mount.Path)
					// Collection would free the names of lost workspaces, so it stays suspended for the last rescues.
					if m.rescueCount < 3 {
						m.host.runTine("cluster", "resume-gc")
						clear(m.digests)
					}
				default:
					m.host.runTine("cluster", "backup") // Only the newest backup keeps its packs.
					m.host.tryTine("gc")
				}
			}
			m.host.waitUntil("the audit", func() bool {
				return m.host.runScript("", "tine cluster status --json | jq .auditing") == "false\n"
			})
			m.verifier.runScript("", `tine list --json | jq -r '.workspaces[] | "\(.name) \(.head.corrupt // false)"' |
				while read -r name is_corrupt; do
					if tine verify $name; then [[ $is_corrupt == false ]]; else [[ $is_corrupt == true ]]; fi
				done`)
		})
	}
}
