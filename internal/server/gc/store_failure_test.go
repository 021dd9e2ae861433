package gc_test

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

// failGets makes the server's reads of the keys that contain text fail as in an outage.
func (f *fixture) failGets(text string) {
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && strings.Contains(key, text) {
			return errcode.Unavailable.Errorf("connection refused")
		}
		return proceed()
	})
}

func (f *fixture) getRootPack(w *writer) pack.ID {
	root, err := tree.DecodeRoot(w.getHead().GetRoot())
	require.NoError(f.t, err)
	return root.Ref.Locator.Pack
}

func TestFailedReadIsNotRecordedAsCorruption(t *testing.T) {
	registry := prometheus.NewRegistry()
	configure := func(_ int, config *server.Config) { config.Registerer = registry }
	f, _ := newMemoryFixture(t, servertest.Options{Configure: configure})
	trimmed := f.importContents("trimmed", generateContents(1, 20, 500))
	f.setKeepLast("trimmed", 1)
	trimmed.save(generateContents(2, 20, 500))
	trimmed.release()
	f.importContents("deleted", contents{"file": "data"}).releaseAndDelete()

	// The outage begins at the trace's first read.
	f.setInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
		if strings.Contains(key, "/packs/") {
			f.failGets("")
			return errcode.Unavailable
		}
		return proceed()
	})
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.Zero(t, getMetricValue(t, registry, "tine_gc_damaged_workspaces"))
	require.ErrorIs(t, err, errcode.Unavailable)
	require.ErrorContains(t, err, "the object store failed")
	require.NotContains(t, err.Error(), "control service")

	f.failGets(f.getRootPack(trimmed).String())
	response := f.collect()
	require.Zero(t, getMetricValue(t, registry, "tine_gc_damaged_workspaces"))
	require.Contains(t, response.String(), `trace workspace \"trimmed\"`)
	require.NotZero(t, response.GetDeletedPackCount())

	f.interceptor.Store(nil)
	require.NotZero(t, f.collect().GetDeletedPackCount())
	trimmed.requireIntact()
}

func TestStoreThatDeletesNothingKeepsEveryRow(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.importContents("deleted", generateContents(1, 20, 500)).releaseAndDelete()
	packCount := f.getStatus().GetPackCount()
	f.setInterceptor(func(_ context.Context, operation store.Operation, _ string, proceed func() error) error {
		if operation == store.OperationDelete {
			return errcode.PermissionDenied.Errorf("access denied")
		}
		return proceed()
	})
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorIs(t, err, errcode.PermissionDenied)
	require.Equal(t, packCount, f.getStatus().GetPackCount())
	f.interceptor.Store(nil)
	f.requireEmpty()
}
