package staging

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

var bundledID = pack.NewBundledID(1, 1, 1, pack.BundleID{Slot: 100})

func newPlan(plan *controlv1.BundlePlan) BundlePlan {
	return BundlePlan{list: &controlv1.StagingServers{BundlePlan: plan}, receivedAt: time.Now()}
}

func TestChosenSlotFollowsTheLeadersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaderTime := time.Unix(1_800_000_000, 300e6)
		plan := newPlan(&controlv1.BundlePlan{Time: leaderTime.UnixNano(), LaneCount: 5})
		lanes := map[uint32]bool{}
		for range 1000 {
			time.Sleep(7 * time.Millisecond)
			leaderTime = leaderTime.Add(7 * time.Millisecond)
			bundle, hasBundle := plan.chooseBundle()
			require.True(t, hasBundle)
			require.WithinRange(t, GetSlotEnd(bundle), leaderTime.Add(1), leaderTime.Add(SlotDuration))
			lanes[bundle.Lane] = true
		}
		require.Len(t, lanes, 5)
	})
}

func TestHostPrefersTheFirstResponsiveWriter(t *testing.T) {
	list := &controlv1.StagingServers{Servers: []*controlv1.StagingServer{
		{Name: "a"}, {Name: "leader", IsLeader: true}, {Name: "b"}, {Name: "c"},
	}}
	require.Equal(t, []string{"b", "c", "a", "leader"}, ListWriters(list, pack.BundleID{Slot: 100}))
	client := NewClient(ClientConfig{})
	client.SetServers(list)
	for _, e := range client.endpoints {
		e.isResponsive = true
	}
	for _, expected := range []string{"b", "c", "a"} {
		endpoints, _ := client.listEndpoints()
		client.preferWriter(endpoints, bundledID)
		require.Equal(t, expected, endpoints[0].name)
		require.ElementsMatch(t, client.endpoints, endpoints)
		endpoints[0].isResponsive = false
	}
}

func TestBundledPackNeedsNoPutAndWaitsOnlyForServersThatFlush(t *testing.T) {
	const timeout = 30 * time.Second
	for name, test := range map[string]struct {
		stageErr             error
		isFlushing, isStaged bool
		expectedDuration     time.Duration
	}{
		"idle":              {isStaged: true, expectedDuration: stageDuration},
		"full and flushing": {stageErr: errcode.NoSpace, isFlushing: true, expectedDuration: timeout},
		"busy and flushing": {stageErr: errBusy, isFlushing: true, expectedDuration: timeout},
		"slow":              {stageErr: errSlowServer, expectedDuration: timeout},
		"full":              {stageErr: errcode.NoSpace, expectedDuration: stageDuration},
		"no majority":       {stageErr: errcode.Unavailable, isFlushing: true, expectedDuration: stageDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				plan := newPlan(&controlv1.BundlePlan{IsFlushing: test.isFlushing})
				hedger := NewHedger(HedgerConfig{
					Stager: &fakeCluster{stageErr: test.stageErr}, GetBundlePlan: func() BundlePlan { return plan },
				})
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				startedAt := time.Now()
				p := hedger.StageForBundle(ctx, bundledID, testData, nil)
				require.Equal(t, test.isStaged, p != nil)
				require.Equal(t, test.expectedDuration, time.Since(startedAt))
				require.NoError(t, p.Publish(ctx, func(*controlv1.Staging) error { return nil }))
			})
		})
	}
}

func TestBundledPackWithStaleReceiptsFallsBackToItsPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		p := cluster.startHedger(t).StageForBundle(t.Context(), bundledID, testData, newFakePut(time.Second, nil))
		cluster.stageErr = errcode.Unavailable
		require.NoError(t, p.Publish(t.Context(), func(staged *controlv1.Staging) error {
			if staged != nil {
				return errcode.StaleReceipt
			}
			return nil
		}))
	})
}

func TestBackgroundPutIsCanceledOnlyBeforeItIsSentOrInSilence(t *testing.T) {
	type request struct{ queueTime, serviceTime time.Duration }
	const long = 3 * backgroundTimeout
	for name, test := range map[string]struct {
		id           pack.ID
		requests     []request
		expectedSent int64
		isReported   bool
	}{
		"queued read-back": {
			requests: []request{{time.Second, time.Second}, {long, 0}}, expectedSent: 2, isReported: true,
		},
		"sent with a bundle": {
			id: bundledID, requests: []request{{0, time.Second}, {long, 0}}, expectedSent: 2, isReported: true,
		},
		"queued with a bundle": {id: bundledID, requests: []request{{time.Second, 0}}},
		"never sent":           {requests: []request{{long, 0}}},
		"silent store":         {requests: []request{{0, time.Second}, {long, long}}, expectedSent: 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var sentCount atomic.Int64
				put := func(ctx context.Context) error {
					for _, r := range test.requests {
						store.ReportEvent(ctx, store.EventQueued)
						if err := newFakePut(r.queueTime, nil)(ctx); err != nil {
							return err
						}
						sentCount.Add(1)
						store.ReportEvent(ctx, store.EventActive)
						if err := newFakePut(r.serviceTime, nil)(ctx); err != nil {
							return err
						}
					}
					return nil
				}
				cluster := &fakeCluster{}
				p, err := cluster.startHedger(t).Upload(t.Context(), test.id, testData, false, put)
				require.NoError(t, err)
				require.NoError(t, p.Publish(t.Context(), func(*controlv1.Staging) error { return nil }))
				time.Sleep(time.Hour)
				require.Equal(t, test.expectedSent, sentCount.Load())
				require.Equal(t, test.isReported, cluster.reportCount.Load() == 1)
			})
		})
	}
}
