//go:build failpoint

package gc_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestStoreThatFailsEveryGetUsesNoKeyNumber(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.saveStaged(0)
	var probeCount, flushCount atomic.Int64
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		switch {
		case operation == store.OperationGet:
			return errcode.Unavailable
		case operation == store.OperationPut && strings.Contains(key, "/0-0-"):
			probeCount.Add(1)
		case operation == store.OperationPut:
			flushCount.Add(1)
		}
		return proceed()
	})
	require.Eventually(t, func() bool { return probeCount.Load() >= 3 }, waitTimeout, pollInterval)
	require.Zero(t, flushCount.Load())
	f.endOutage()
	f.requireStoredHead(f.job.expected)
}

func TestPackWithNoKeyNumberLeftIsStoredOnceAKeyCanBeRead(t *testing.T) {
	enableBug(t, "use-all-flush-numbers")
	f := newStagingFixture(t, 1)
	f.saveStaged(0)
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && strings.HasSuffix(key, ".1") {
			return errcode.Unavailable
		}
		return proceed()
	})
	isStuck := func() bool { return len(f.getStatus().GetStaging().GetStuckRefs()) == 1 }
	require.Eventually(t, isStuck, waitTimeout, pollInterval)
	f.endOutage()
	f.requireStoredHead(f.job.expected)
}
