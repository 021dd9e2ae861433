package lowerfs

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

type metrics struct {
	lookups, listings, reads, readlinks, stats prometheus.Counter
	errors, readBytes, storedFiles             prometheus.Counter
	inodes, tableBytes, pendingRequests        prometheus.Gauge
	// failureCount is the value of errors, which a Counter does not reveal.
	failureCount atomic.Uint64
}

// GetFailureCount returns how many requests have failed with EIO.
func (f *Filesystem) GetFailureCount() uint64 { return f.metrics.failureCount.Load() }

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	requests := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tine_fuse_requests_total", Help: "FUSE requests that missed the kernel's caches.",
	}, []string{"operation"})
	return &metrics{
		lookups:         requests.WithLabelValues("lookup"),
		listings:        requests.WithLabelValues("readdir"),
		reads:           requests.WithLabelValues("read"),
		readlinks:       requests.WithLabelValues("readlink"),
		stats:           requests.WithLabelValues("getattr"),
		errors:          newCounter("tine_fuse_errors_total", "FUSE requests that failed with EIO."),
		readBytes:       newCounter("tine_fuse_read_bytes_total", "File bytes in replies to FUSE reads."),
		storedFiles:     newCounter("tine_fuse_stored_files_total", "Files put into the page cache ahead of a job."),
		inodes:          newGauge("tine_fuse_inodes", "Snapshot inodes that the kernel holds."),
		tableBytes:      newGauge("tine_fuse_inode_table_bytes", "Shared memory of the inode records."),
		pendingRequests: newGauge("tine_fuse_pending_requests", "FUSE requests that are being served."),
	}
}

func (m *metrics) recordUsage(inodeCount, peakInodeCount, pendingCount int) {
	m.inodes.Set(float64(inodeCount))
	m.tableBytes.Set(float64(peakInodeCount * inode.RecordBytes))
	m.pendingRequests.Set(float64(pendingCount))
}
