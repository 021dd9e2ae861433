package consensus_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

const shortLogBytes = 16 << 10

func useShortLog(_ int, config *consensus.Config) { config.RetainedLogBytes = shortLogBytes }

// writeUntilTruncated writes until every running server has discarded the entry at index.
func (c testCluster) writeUntilTruncated(index uint64) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("entry %d is truncated", index), func() bool {
		c.set("filler", strings.Repeat("x", shortLogBytes/8))
		for server := range c.ListMembers() {
			if node := c.GetNode(server); node != nil && node.GetStatus().FirstIndex <= index {
				return false
			}
		}
		return true
	})
}

func TestTruncatedLogSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1, Configure: useShortLog})
	for round := range uint64(5) {
		cluster.set("before", fmt.Sprint(round))
		cluster.writeUntilTruncated(cluster.GetNode(0).GetStatus().LastIndex + 2)
		cluster.set("after", fmt.Sprint(round))
		cluster.CutPower(0, newRandom(round))
		cluster.Start(0)
		cluster.requireEverywhere("before", fmt.Sprint(round))
		cluster.requireEverywhere("after", fmt.Sprint(round))
	}
}

func TestViewSurvivesSnapshotInstallation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3, Configure: useShortLog})
	cluster.set("key", "old")
	cluster.WaitForRejoin()
	lagging := cluster.GetNode(2)
	view, err := lagging.OpenView()
	requireNoError(t, err)
	cluster.Isolate(2)
	cluster.set("key", "new")
	cluster.WaitUntil("the others have truncated what the isolated server lacks", func() bool {
		cluster.set("filler", strings.Repeat("x", shortLogBytes/8))
		firstIndex := min(cluster.GetNode(0).GetStatus().FirstIndex, cluster.GetNode(1).GetStatus().FirstIndex)
		return firstIndex > lagging.GetStatus().LastIndex+10
	})
	cluster.Heal()
	cluster.requireEverywhere("key", "new")

	if value, err := readRegister(view, "key"); err != nil || value != "old" {
		t.Fatalf("the view has key=%q with error %v, expected old", value, err)
	}
	requireNoError(t, view.Close())
	config := cluster.BuildConfig(2)
	cluster.WaitUntil("only the log and one state remain on disk", func() bool {
		names, err := config.FS.List(config.Directory)
		return err == nil && len(names) == 2
	})
}
