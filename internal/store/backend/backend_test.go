package backend

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestOpenAddsLatencyAndMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		s, err := Open(Config{Directory: t.TempDir(), AddedLatency: 25 * time.Millisecond, Registerer: registry})
		require.NoError(t, err)
		start := time.Now()
		require.NoError(t, s.Put(t.Context(), "key", []byte("value")))
		_, err = s.Get(t.Context(), "key", 2, 100)
		require.NoError(t, err)
		_, err = s.Get(t.Context(), "missing", 0, 1)
		require.ErrorIs(t, err, errcode.NotFound)
		require.Equal(t, 75*time.Millisecond, time.Since(start))

		require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP tine_store_read_bytes_total Bytes read from the object store.
# TYPE tine_store_read_bytes_total counter
tine_store_read_bytes_total 3
# HELP tine_store_read_requests_total Reads from the object store.
# TYPE tine_store_read_requests_total counter
tine_store_read_requests_total 2
# HELP tine_store_write_requests_total Writes to the object store.
# TYPE tine_store_write_requests_total counter
tine_store_write_requests_total 1
`), "tine_store_read_bytes_total", "tine_store_read_requests_total", "tine_store_write_requests_total"))
	})
}

func TestOpenRejectsAnAmbiguousConfig(t *testing.T) {
	directory := t.TempDir()
	configs := []Config{{}, {Directory: directory, Bucket: "bucket"}, {Directory: directory, AddedLatency: -1}}
	for _, config := range configs {
		_, err := Open(config)
		require.ErrorIs(t, err, errcode.InvalidArgument)
	}
}
