package profile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

func TestPullRequestCountsForItsTrunk(t *testing.T) {
	newExtent := func(workspace uint64, length uint32) pack.Extent {
		return pack.Extent{Pack: pack.ID{Workspace: workspace}, Length: length}
	}
	const ownID = trunkID + 1
	job := Job{SourceName: "main.git.0123456789ab"}
	job.Root.Ref.Locator.Extent = newExtent(ownID, 100)
	job.Root.Layout = &tree.Layout{Trees: []pack.Extent{
		newExtent(ownID, 900), newExtent(1, 300), newExtent(trunkID, 200), newExtent(trunkID, 200),
	}}
	require.EqualValues(t, trunkID, job.getSource())
	require.Equal(t, "main", job.getTrunkName())
	job.SourceName = "release"
	require.EqualValues(t, ownID, job.getSource())
}

func TestShortLivedTrunksDoNotDisplaceABusyOne(t *testing.T) {
	fleet := &testFleet{}
	root := fleet.buildSnapshot(t, listReads("a", 1))
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		h := fleet.startHost(t, 1<<30)
		forkTrunk := func(source uint64, forkCount int) {
			for range forkCount {
				header := reportHeader{Source: source, JobID: rand.Uint64(), IsFirst: true, IsExcluded: true}
				fleet.coordinator.HandleCall(report{reportHeader: header}.encode())
			}
			newest := head{fmt.Sprint("trunk", source), root}
			fleet.hints.Put(formatKey(source, headName), newest.encode(), trunkLifetime)
			time.Sleep(2 * activityInterval)
			synctest.Wait()
		}
		forkTrunk(1, 1000)
		const lastSource = 3 * maxTrunkCount
		for source := uint64(2); source <= lastSource; source++ {
			forkTrunk(source, limits.FrequentForkCount)
			h.VerifyHeads(t.Context(), func(context.Context, string) (*controlv1.Checkpoint, error) {
				return nil, errcode.Unavailable
			})
		}
		require.Len(t, listTrunks(fleet.hints), maxTrunkCount)
		var names []string
		for _, trunk := range h.ListTrunks() {
			names = append(names, trunk.Name)
		}
		require.Len(t, names, rankedCount+1)
		require.Subset(t, names, []string{"trunk1", fmt.Sprint("trunk", lastSource)})
	})
}
