package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

func listPacks(workspace uint64, count int) (packs []pack.Extent) {
	for nonce := range uint64(count) {
		packs = append(packs, pack.Extent{Pack: pack.ID{Workspace: workspace, Nonce: nonce}, Length: packSize})
	}
	return packs
}

// waitUntilResident lets the owners find dead peers, compare their lists, and fetch what they lack.
func (f *fleet) waitUntilResident() { time.Sleep(4*syncInterval + idleTimeout) }

// requireCopies checks that each stripe of packs is on the disks of at least count of hosts.
func requireCopies(t *testing.T, hosts []*host, packs []pack.Extent, count int) {
	t.Helper()
	for _, whole := range packs {
		for part := range cache.SplitExtent(whole) {
			holders := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return !h.config.Disk.Has(part) })
			require.GreaterOrEqual(t, len(holders), count, part)
		}
	}
}

func TestWriteThroughReturnsWithOneCopyAndOwnersMakeTheSecond(t *testing.T) {
	runFleet(t, 7, 6, func(t *testing.T, f *fleet) {
		packs := listPacks(1, 3)
		importer := f.hosts[6]
		importer.importPacks(packs)
		requireCopies(t, f.hosts, packs, 1)
		f.isStoreFailed.Store(true)
		f.waitUntilResident()
		requireCopies(t, f.hosts, packs, copyCount)
		require.InEpsilon(t, 2*pack.SumLengths(packs), importer.network.sentBytes.Load(), 0.01)
		// Prefetches read whole stripes, past the end of a pack too.
		lastStripe := cache.GetStripe(pack.Extent{Pack: packs[0].Pack, Offset: packSize - 1})
		_, err := importer.source.Fetch(t.Context(), lastStripe)
		require.NoError(t, err)
	})
}

func TestImportThatFillsItsLinkLetsTheOwnersReadPacksBack(t *testing.T) {
	for _, isStoreReadable := range []bool{true, false} {
		runFleet(t, 9, 8, func(t *testing.T, f *fleet) {
			packs := listPacks(1, 60)
			importer := f.hosts[8]
			f.isStoreFailed.Store(!isStoreReadable)
			importer.importPacks(packs)
			ratio := float64(importer.network.sentBytes.Load()) / float64(pack.SumLengths(packs))
			if !isStoreReadable {
				require.Greater(t, ratio, 1.85, "only the packs in flight at the first failure are not sent")
				return
			}
			requireCopies(t, f.hosts, packs, 1)
			require.Less(t, ratio, 1.8)
			f.waitUntilResident()
			require.InDelta(t, (2-ratio)*float64(len(packs)), f.storeCount.Load(), 1, "one GET for each pack not sent")
		})
	}
}

func TestWriteThroughNeverWaitsLong(t *testing.T) {
	for pausedCount, maxDelay := range map[int]time.Duration{1: 2 * writeTimeout, 19: packWriteTimeout + time.Second} {
		runFleet(t, 20, 19, func(t *testing.T, f *fleet) {
			importer := f.hosts[19]
			healthy := importer.importPacks(listPacks(1, 10))
			for _, h := range f.hosts[:pausedCount] {
				h.pause()
			}
			packs := listPacks(2, 10)
			require.Less(t, importer.importPacks(packs), healthy+maxDelay)
			if pausedCount == 1 {
				requireCopies(t, f.hosts[1:], packs, 1)
			}
		})
	}
}

func TestOnlyAResidentWorkspaceIsWrittenBehind(t *testing.T) {
	runFleet(t, 5, 4, func(t *testing.T, f *fleet) {
		trunk := listPacks(1, 2)
		job := listPacks(2, 2)
		f.hosts[0].keepResident(trunk[:1])
		f.hosts[0].importPacks(job[:1])
		f.waitUntilResident()
		f.isStoreFailed.Store(true)
		for _, added := range []pack.Extent{trunk[1], job[1]} {
			f.hosts[4].WriteBehind(added.Pack, getPackBytes(added))
		}
		f.waitUntilResident()
		requireCopies(t, f.hosts, trunk, copyCount)
		require.Zero(t, f.hosts[0].residents.getLength(job[1].Pack))
	})
}

func TestLostCopiesReturnWithoutTheStore(t *testing.T) {
	runFleet(t, 8, 0, func(t *testing.T, f *fleet) {
		packs := listPacks(1, 3)
		f.hosts[0].keepResident(packs)
		f.waitUntilResident()
		require.EqualValues(t, len(packs), f.storeCount.Load())
		require.Equal(t, pack.SumLengths(packs), f.storeBytes.Load())
		f.isStoreFailed.Store(true)
		for index, lose := range []func(*host){
			func(h *host) { h.kill() },
			func(h *host) { h.pause() },
			func(h *host) {
				h.kill()
				f.setPeers(f.peers[3:])
			},
		} {
			lose(f.hosts[index])
			f.waitUntilResident()
			requireCopies(t, f.hosts[index+1:], packs, copyCount)
		}
		f.hosts[3].kill()
		f.startHost(3).setPeers(f.peers[3:])
		f.waitUntilResident()
		requireCopies(t, f.hosts[3:], packs, copyCount)
		for _, whole := range packs {
			f.hosts[3].checkRead(whole)
		}
	})
}

func TestStripesThatLoseBothCopiesReturnOnceTheStoreDoes(t *testing.T) {
	runFleet(t, 6, 0, func(t *testing.T, f *fleet) {
		packs := listPacks(1, 3)
		f.hosts[5].importPacks(packs)
		f.waitUntilResident()
		f.isStoreFailed.Store(true)
		for _, h := range f.hosts[:3] {
			h.kill()
		}
		f.waitUntilResident()
		f.isStoreFailed.Store(false)
		f.waitUntilResident()
		requireCopies(t, f.hosts[3:], packs, copyCount)
		require.Positive(t, f.storeBytes.Load())
		require.Less(t, f.storeBytes.Load(), pack.SumLengths(packs))
	})
}

func TestJoiningHostServesNothingUntilItHasItsShare(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 4}, func(t *testing.T, f *fleet) {
		f.startHosts(3)
		packs := listPacks(1, 6)
		f.hosts[0].importPacks(packs)
		f.waitUntilResident()
		joiner := f.startHost(3)
		f.setPeers(f.peers)
		time.Sleep(50 * time.Millisecond)
		f.hosts[0].checkRead(packs[0])
		require.False(t, isClosed(joiner.joined))
		require.Zero(t, testutil.ToFloat64(joiner.metrics.servedBytes))

		<-joiner.joined
		for id, stripes := range joiner.share.plan.Load().stripes {
			for part := range cache.SplitExtent(pack.Extent{Pack: id, Length: packSize}) {
				require.True(t, !stripes.Contains(part.Offset) || joiner.config.Disk.Has(part))
			}
		}
		time.Sleep(10 * time.Millisecond)
		f.hosts[0].checkRead(packs[1])
		require.Positive(t, testutil.ToFloat64(joiner.metrics.servedBytes))
		require.Zero(t, f.storeCount.Load())
	})
}

func TestNewHostsDisplaceNoOwnerAndTheOldestReplacesOne(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 12, maxOwners: 4}, func(t *testing.T, f *fleet) {
		f.startHosts(4)
		packs := listPacks(1, 2)
		f.hosts[0].importPacks(packs)
		for index := 4; index < 12; index++ {
			f.startHost(index)
		}
		f.setPeers(f.peers)
		f.waitUntilResident()
		require.Equal(t, f.peers[3], f.hosts[11].membership.Load().owners[3].Peer)

		f.hosts[0].kill()
		f.setPeers(f.peers[1:])
		f.waitUntilResident()
		requireCopies(t, f.hosts[1:5], packs, copyCount)
		require.True(t, isClosed(f.hosts[4].joined))
		require.Zero(t, f.storeCount.Load())
	})
}

func TestResidencyIsBoundedAndSurvivesOtherReads(t *testing.T) {
	const cacheBytes = 64 << 20
	runStoppedFleet(t, fleetConfig{hostCount: 2, cacheBytes: cacheBytes}, func(t *testing.T, f *fleet) {
		f.startHosts(2)
		first := listPacks(1, 2)
		second := listPacks(2, 20)
		f.hosts[0].importPacks(listPacks(3, 2))
		for range 3 { // Two trunks that exceed the limit together do not displace each other in turn.
			for _, packs := range [][]pack.Extent{second, first} {
				f.hosts[0].keepResident(packs)
				time.Sleep(renewalStep + time.Second)
			}
		}
		plan := f.hosts[1].share.plan.Load()
		require.LessOrEqual(t, plan.byteCount, int64(cacheBytes/2))
		require.Positive(t, plan.excessBytes)
		require.Less(t, f.storeBytes.Load(), int64(cacheBytes))

		for _, other := range listPacks(4, 20) {
			checkReadOnAll(f.hosts, other)
			requireCopies(t, f.hosts, first, copyCount)
		}
		require.Zero(t, f.hosts[1].share.plan.Load().missingBytes)
	})
}

func TestDeletedPackIsNotRequestedAgain(t *testing.T) {
	runFleet(t, 6, 0, func(t *testing.T, f *fleet) {
		f.hosts[0].keepResident(listPacks(missingWorkspace, 1))
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, f.storeCount.Load())
	})
}

func TestHostThatReachesNoPeerLoadsNoMoreThanAFewShares(t *testing.T) {
	runFleet(t, 40, 0, func(t *testing.T, f *fleet) {
		packs := listPacks(1, 10)
		f.hosts[1].importPacks(packs)
		f.waitUntilResident()
		f.hosts[0].network.pause()
		f.waitUntilResident()
		require.Less(t, f.storeBytes.Load(), pack.SumLengths(packs)/2)
	})
}

func TestListOfManyPagesReachesAnOwnerThatMissedIt(t *testing.T) {
	runFleet(t, 2, 0, func(t *testing.T, f *fleet) {
		var packs []residentPack
		expiresAt := time.Now().Add(time.Hour)
		for nonce := range uint64(2*maxPageCount + 10) {
			packs = append(packs, residentPack{
				id:        pack.ID{Nonce: nonce},
				length:    1,
				expiresAt: expiresAt,
				isDeleted: true,
			})
		}
		f.isStoreFailed.Store(true)
		f.hosts[0].residents.merge(packs)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.True(t, f.hosts[1].syncResidentPacks(ctx, f.hosts[1].membership.Load()))
		require.Equal(t, f.hosts[0].residents.getDigest(), f.hosts[1].residents.getDigest())
		require.Len(t, f.hosts[1].residents.list(), len(packs))
	})
}

func TestResidentSetConvergesExpiresAndIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		var updates []residentPack
		for range 1000 {
			updates = append(updates, residentPack{
				id: pack.ID{Workspace: random.Uint64N(3), Nonce: random.Uint64N(50)}, length: 1 + random.Uint32N(1000),
				expiresAt: time.Now().Add([]time.Duration{importLifetime, headLifetime}[random.IntN(2)]),
			})
		}
		first := newResidentSet()
		second := newResidentSet()
		first.merge(updates)
		slices.Reverse(updates)
		second.merge(updates)
		require.Equal(t, first.packs, second.packs)
		require.Equal(t, first.getDigest(), second.getDigest())
		require.Empty(t, first.merge(updates))

		time.Sleep(headLifetime)
		require.Empty(t, first.list())
		require.Empty(t, first.heads)
		require.Zero(t, first.getDigest())

		for nonce := range uint64(maxResidentCount + 1) {
			first.merge([]residentPack{{id: pack.ID{Nonce: nonce}, length: 1, expiresAt: time.Now().Add(time.Hour)}})
		}
		require.LessOrEqual(t, len(first.list()), maxResidentCount)
	})
}

func TestMalformedRequestsAreRejected(t *testing.T) {
	runFleet(t, 2, 0, func(t *testing.T, f *fleet) {
		stripe := pack.Extent{Length: cache.StripeSize}
		for _, request := range []transport.Request{
			{Kind: transport.KindWrite, Extent: pack.Extent{Offset: 1, Length: cache.StripeSize}, Payload: []byte{1}},
			{Kind: transport.KindWrite, Extent: stripe, Payload: make([]byte, cache.StripeSize+1)},
			{Kind: transport.KindAddResident, Payload: make([]byte, residentEntrySize+1)},
			{Kind: transport.KindListResident, Extent: stripe, Payload: make([]byte, 8)},
			{Kind: transport.KindListResident, Extent: pack.Extent{Length: transport.MaxPayloadSize}},
			{Kind: transport.KindClaim},
		} {
			reply := f.hosts[0].callOwner(t.Context(), f.hosts[0].membership.Load().owners[1], request)
			require.NotEqual(t, transport.StatusOK, reply.Status, "kind %d", request.Kind)
		}
		require.False(t, f.hosts[1].config.Disk.Has(pack.Extent{Length: 1}))
	})
}

func FuzzDecodeResidentPacks(f *testing.F) {
	seed := residentPack{id: pack.ID{Workspace: 1, Nonce: 2}, length: 3, expiresAt: time.Now().Add(time.Hour)}
	f.Add(encodeResidentPacks([]residentPack{seed}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		packs, err := decodeResidentPacks(encoded)
		require.Equal(t, len(encoded)%residentEntrySize != 0, err != nil)
		for index, p := range packs {
			require.Equal(t, encoded[index*residentEntrySize:][:32], transport.AppendPackID(nil, p.id))
			require.LessOrEqual(t, p.length, uint32(pack.MaxSize))
			require.LessOrEqual(t, time.Until(p.expiresAt), headLifetime)
		}
	})
}

func TestListOfResidentPacksOutlastsAllHosts(t *testing.T) {
	runFleet(t, 4, 3, func(t *testing.T, f *fleet) {
		trunk := listPacks(1, 2)
		f.hosts[0].keepResident(trunk)
		f.hosts[3].importPacks(listPacks(2, 1))
		f.waitUntilResident()
		for _, h := range f.hosts {
			h.kill()
		}
		time.Sleep(importLifetime)
		storeBytes := f.storeBytes.Load()
		f.startHosts(len(f.hosts))
		f.waitUntilResident()
		requireCopies(t, f.hosts, trunk, copyCount)
		require.Equal(t, pack.SumLengths(trunk), f.storeBytes.Load()-storeBytes, "the import has expired")
		require.True(t, f.hosts[3].IsResident(1), "a host that is no owner has the list too")

		entries := f.hints.List(hintPrefix)
		f.hosts[0].keepResident(trunk[:1])
		time.Sleep(time.Minute)
		changed := slices.DeleteFunc(f.hints.List(hintPrefix), func(entry hint.Entry) bool {
			return entry.Version <= entries[len(entries)-1].Version
		})
		require.Len(t, changed, 1, "only one pack was renewed")
	})
}
