package control

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestWindowShrinksOnOverloadAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		for range 4 {
			require.True(t, w.acquireSlot(t.Context(), time.Second))
		}
		w.halveSize()
		w.releaseSlot(false)
		w.releaseSlot(false)
		require.False(t, w.acquireSlot(t.Context(), time.Second), "two calls fill the halved window")

		isGranted := make(chan bool)
		go func() { isGranted <- w.acquireSlot(t.Context(), time.Second) }()
		synctest.Wait()
		w.releaseSlot(false)
		require.True(t, <-isGranted, "the expired waiter must not take the slot")

		for range 3 {
			w.releaseSlot(true)
			require.True(t, w.acquireSlot(t.Context(), time.Second))
		}
		require.True(t, w.acquireSlot(t.Context(), time.Second), "three successes add a third slot")
		require.False(t, w.acquireSlot(t.Context(), time.Second))
	})
}

func TestOutageRejectsTheWaitersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 3
		w := &window{size: 1}
		isGranted := make(chan bool, waiterCount)
		require.True(t, w.acquireSlot(t.Context(), time.Minute))
		for range waiterCount {
			go func() { isGranted <- w.acquireSlot(t.Context(), time.Minute) }()
		}
		synctest.Wait()
		start := time.Now()
		w.rejectWaiters()
		w.releaseSlot(false)
		for range waiterCount {
			require.False(t, <-isGranted)
		}
		require.Zero(t, time.Since(start))
		require.True(t, w.acquireSlot(t.Context(), 0), "a rejected waiter must not hold a slot")
	})
}

func TestWindowLimitFollowsTheHostCount(t *testing.T) {
	w := newWindow()
	for _, test := range []struct{ hostCount, expectedSize int }{{0, 16}, {600, 4}, {50, 16}, {128, 8}, {10000, 4}} {
		w.setHostCount(test.hostCount)
		require.Equal(t, test.expectedSize, int(w.size), "%d hosts", test.hostCount)
	}
	w.halveSize()
	w.setHostCount(50)
	require.Equal(t, 1, int(w.size), "after an overload only successes raise the size")
}

func TestForkDoesNotWaitBehindPublications(t *testing.T) {
	client, err := NewClient(Config{
		Servers: []string{"server:1"}, TLS: &tls.Config{MinVersion: tls.VersionTLS13}, OutageTimeout: time.Millisecond,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("the mock has no server")
		},
	})
	require.NoError(t, err)
	defer client.Close()
	for range minWindowLimit {
		require.True(t, client.window.acquireSlot(t.Context(), 0))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err = client.Publish(ctx, &controlv1.PublishRequest{})
	require.ErrorContains(t, err, "waited behind earlier ones")

	_, err = client.Fork(t.Context(), &controlv1.ForkRequest{})
	require.ErrorIs(t, err, errcode.Unavailable)
	require.NotContains(t, err.Error(), "waited behind earlier ones")
}
