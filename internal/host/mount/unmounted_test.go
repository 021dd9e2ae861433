package mount

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
)

func TestRepeatedChecksOfUnmountedLayersAreBounded(t *testing.T) {
	t.Parallel()
	const layerCount = maxRepeatedCheckCount + 4
	f, failWith := startOutageAfterSave(t)
	failWith(nil)
	for index := 1; index < layerCount; index++ {
		f.forkWithWork(fmt.Sprint("job", index))
		require.NoError(t, f.saveMount(fmt.Sprint("job", index)))
	}
	// Each failed check ends with a probe. The first one of each layer returns, and the later ones wait.
	var probeCount, waitingCount atomic.Int64
	mayEndProbes := make(chan struct{})
	endProbes := sync.OnceFunc(func() { close(mayEndProbes) })
	defer endProbes()
	mounts := f.mounts.list()
	for _, m := range mounts {
		var hasProbed atomic.Bool
		m.lastCopy.ProbeStore = func(context.Context) error {
			if hasProbed.Swap(true) {
				waitingCount.Add(1)
				<-mayEndProbes
			} else {
				probeCount.Add(1)
			}
			return context.DeadlineExceeded
		}
	}
	failWith(errcode.Unavailable.Errorf("injected outage"))
	for _, m := range mounts {
		require.NoError(t, runUnmount(false)(f, f.newCall(rand.Text()), m.getName()))
	}
	f.waitUntil("the first checks", func() bool { return probeCount.Load() == layerCount })
	f.waitUntil("the repeated checks", func() bool { return waitingCount.Load() >= maxRepeatedCheckCount })
	require.Never(t, func() bool { return waitingCount.Load() > maxRepeatedCheckCount },
		5*firstRetryDelay, firstRetryDelay)

	// The layer of a new job does not wait for a slot.
	f.forkWithWork("new")
	require.NoError(t, runUnmount(true)(f, f.newCall(rand.Text()), "new"))
	f.waitUntil("the new layer's deletion", func() bool { return len(f.mounts.list()) == layerCount })

	failWith(nil)
	endProbes()
	f.waitForCleanup()
	for _, m := range mounts {
		require.Equal(t, lifecycle.Removed, m.getLifecycle().Phase)
	}
}

func TestHostWithTooManyUnmountedLayersTakesNoMount(t *testing.T) {
	t.Parallel()
	f, _, failWith := unmountInAnOutage(t)
	f.maxUnmountedLayerCount = 1
	c := f.newCall(rand.Text())
	_, err := f.Fork(t.Context(), c, &tinev1.ForkRequest{RequestId: c.RequestID, Ref: "main", Name: "next"}, nil)
	require.ErrorIs(t, err, errcode.LimitExceeded)
	require.ErrorContains(t, err, errcode.MountLimitText)
	require.False(t, f.hasWorkspace("next"))
	failWith(nil)
	f.waitForCleanup()
	f.forkRef("main", "next")
}
