package manager

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestRemainingTimeFollowsTheFullestFile(t *testing.T) {
	const mebibyte = 1 << 20
	cases := map[string]struct {
		capacityBytes, usedBytes uint64
		growthRate               float64
		expectedSeconds          float64
	}{
		"the file can grow":            {1600 * mebibyte, 0, mebibyte, 1300},
		"its disk is full":             {800 * mebibyte, 0, mebibyte, 600},
		"it has unpublished packs":     {800 * mebibyte, 650 * mebibyte, mebibyte, 50},
		"it has long rejected packs":   {800 * mebibyte, 700*mebibyte - 5000, 0.1, 0},
		"it has more than it can take": {800 * mebibyte, 750 * mebibyte, mebibyte, 0},
	}
	for name, testCase := range cases {
		state := &catalogState{
			cluster: &catalogv1.Cluster{StagedPackBytes: 100 * mebibyte}, growthRate: testCase.growthRate,
			registry: &catalogv1.StagingRegistry{Servers: []*catalogv1.StagingRegistration{
				{ServerName: "follower", CapacityBytes: 1600 * mebibyte},
				{ServerName: "retired", CapacityBytes: 8 * mebibyte, RetireIndex: 1},
			}},
		}
		status := &controlv1.StagingStatus{OldestSeconds: 60}
		state.describeSpace(status, map[string]*controlv1.GetStateResponse{
			"follower": {CapacityBytes: testCase.capacityBytes, UsedBytes: testCase.usedBytes},
			"retired":  {CapacityBytes: 8 * mebibyte},
			"down":     nil,
		})
		require.Equal(t, testCase.capacityBytes/8*7, status.GetCapacityBytes(), name)
		require.Equal(t, &testCase.expectedSeconds, status.SecondsLeft, name)
	}
}

func TestNoTimeRemainsAfterARejectionUntilAFlush(t *testing.T) {
	const mebibyte = 1 << 20
	now := time.Now()
	for name, testCase := range map[string]struct {
		rejectionAge, flushAge time.Duration
		expectedSeconds        float64
	}{
		"a pack was rejected":             {30 * time.Second, time.Hour, 0},
		"the store has taken packs since": {30 * time.Second, time.Second, 5},
		"that was in an earlier outage":   {10 * time.Minute, time.Hour, 5},
	} {
		state := &catalogState{
			cluster: &catalogv1.Cluster{StagedPackBytes: 695 * mebibyte}, growthRate: mebibyte,
			registry: &catalogv1.StagingRegistry{Servers: []*catalogv1.StagingRegistration{
				{ServerName: "leader", CapacityBytes: 800 * mebibyte},
			}},
			readAt: now, rejectedAt: new(now.Add(-testCase.rejectionAge)), advancedAt: now.Add(-testCase.flushAge),
		}
		status := &controlv1.StagingStatus{OldestSeconds: 60}
		state.describeSpace(status, nil)
		require.Equal(t, &testCase.expectedSeconds, status.SecondsLeft, name)
	}
}

func TestSearchTimesOutOnlyWhileTheStoreServesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := withIdleTimeout(t.Context(), requestTimeout)
		defer cancel()
		for range 5 {
			time.Sleep(requestTimeout / 2)
			store.ReportEvent(ctx, store.EventServed)
		}
		require.NoError(t, ctx.Err())
		time.Sleep(2 * requestTimeout)
		require.ErrorIs(t, ctx.Err(), context.Canceled)
	})
}
