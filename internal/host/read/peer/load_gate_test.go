package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

// The clock of these tests is virtual.

func TestJobDoesNotWaitForTheLoadOfOtherPacks(t *testing.T) {
	t.Parallel()
	runStoppedFleet(t, fleetConfig{hostCount: 12, capacity: &minioCapacity}, func(t *testing.T, f *fleet) {
		f.startHosts(len(f.hosts))
		packs := listPacks(1, 40)
		streamTime := time.Duration(float64(pack.SumLengths(packs)) / minioCapacity.BytesPerSecond * 1e9)
		f.hosts[0].keepResident(packs)
		time.Sleep(50 * time.Millisecond)
		for _, whole := range packs {
			if !f.rankLoaders(whole)[0].isLoadAdmitted(whole.Pack) {
				require.Less(t, f.hosts[1].checkRead(whole), streamTime/4)
				break
			}
		}
		time.Sleep(streamTime * 3 / 2)
		require.InEpsilon(t, pack.SumLengths(packs), f.storeBytes.Load(), 0.01, "the gate keeps the store busy")
	})
}

func (h *host) isLoadAdmitted(id pack.ID) bool {
	h.loader.mutex.Lock()
	defer h.loader.mutex.Unlock()
	load := h.loader.loads[id]
	return load != nil && load.isAdmitted
}

func TestGateOpensWhileReadsAreFastAndNoJobWaits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		gate := newLoadGate()
		for id := range uint64(100) {
			gate.requestPermit(id)
		}
		var nextID uint64
		finishReads := func(count int, timePerMiB time.Duration) (holderCount int) {
			for range count {
				gate.releasePermit(nextID, timePerMiB)
				nextID++
			}
			return len(gate.holders)
		}
		require.Equal(t, minLoadWindow+10, finishReads(10, time.Millisecond))
		require.Equal(t, minLoadWindow+6, finishReads(4, 3*time.Millisecond))
		gate.recordDemand()
		require.Equal(t, 1, finishReads(20, time.Millisecond))
		time.Sleep(demandHoldTime)
		require.Equal(t, minLoadWindow+6, finishReads(1, 0))
		require.Equal(t, minLoadWindow, finishReads(20, 3*time.Millisecond))
	})
}

func TestLoadsContinueWhenTheGateOrAPermitHolderStops(t *testing.T) {
	t.Parallel()
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 6, 0, func(t *testing.T, f *fleet) {
				packs := listPacks(1, 8)
				ranked := f.rankHostsByKey(gateKey)
				for range minLoadWindow { // Nobody releases these.
					ranked[2].acquireLoadPermit(t.Context())
				}
				ranked[2].keepResident(packs[:4])
				time.Sleep(permitTimeout / 2)
				require.Zero(t, f.storeCount.Load())
				f.waitUntilResident()
				requireCopies(t, ranked, packs[:4], copyCount)

				ranked[2].keepResident(packs)
				time.Sleep(storeLatency)
				injectFault(ranked[0])
				f.waitUntilResident()
				requireCopies(t, ranked[1:], packs, copyCount)
			})
		})
	}
}
