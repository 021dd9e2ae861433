package gc

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/api/controlv1"
)

type metrics struct {
	phaseSeconds, stepSeconds                      *prometheus.CounterVec
	deletedCount, failureCount                     *prometheus.CounterVec
	deletedBytes, readCount, nodeCount, movedBytes prometheus.Counter
	cycleSeconds, completedAt                      prometheus.Gauge
}

func registerMetrics(c *Collector) (*metrics, error) {
	m := &metrics{
		deletedCount: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_gc_deleted_total",
			Help: "Deleted packs (orphans included), orphans, checkpoints, expired workspaces and objects of bundles.",
		}, []string{"kind"}),
		failureCount: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_gc_failures_total",
			Help: "Deletions and traces that failed while the store served other requests.",
		}, []string{"kind"}),
		phaseSeconds: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_gc_phase_seconds_total",
			Help: "Duration of the finished phases of cycles: released, workspaces, bundles and orphans.",
		}, []string{"phase"}),
		stepSeconds: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_gc_batch_seconds_total",
			Help: "Duration of the steps of the concurrent batches of workspaces: trace, delete and commit.",
		}, []string{"step"}),
		deletedBytes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_gc_deleted_bytes_total",
			Help: "Size of the deleted packs.",
		}),
		readCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_gc_store_reads_total",
			Help: "Store requests for tracing.",
		}),
		nodeCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_gc_traced_nodes_total",
			Help: "Tree nodes that traces have decoded or found in the cache.",
		}),
		movedBytes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_gc_compacted_bytes_total",
			Help: "Size of the live packs that were moved to a new object of their bundle.",
		}),
		cycleSeconds: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "tine_gc_last_cycle_seconds",
			Help: "Duration of the last complete cycle.",
		}),
		completedAt: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "tine_gc_last_cycle_timestamp_seconds", Help: "End of the last complete cycle on this server.",
		}),
	}
	corruptCount := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tine_gc_damaged_workspaces",
		Help: "Workspaces whose last trace met an unreadable tree. Alert if it stays above 0.",
	}, func() float64 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return float64(len(c.corruptionTimes))
	})
	// An alert on the increase needs the series before its first failure.
	m.failureCount.WithLabelValues("deletion")
	m.failureCount.WithLabelValues("trace")
	if c.config.Registerer != nil {
		for _, collector := range []prometheus.Collector{
			m.deletedCount, m.failureCount, m.deletedBytes, m.readCount, m.nodeCount, m.cycleSeconds, m.completedAt,
			m.movedBytes, m.phaseSeconds, m.stepSeconds, corruptCount,
		} {
			if err := c.config.Registerer.Register(collector); err != nil {
				return nil, err
			}
		}
	}
	return m, nil
}

func (m *metrics) addDifference(totals, previous *controlv1.CollectResponse) {
	type response = *controlv1.CollectResponse
	add := func(counter prometheus.Counter, getValue func(response) uint64) {
		counter.Add(float64(getValue(totals) - getValue(previous)))
	}
	add(m.deletedCount.WithLabelValues("pack"), response.GetDeletedPackCount)
	add(m.deletedCount.WithLabelValues("orphan"), response.GetOrphanPackCount)
	add(m.deletedCount.WithLabelValues("checkpoint"), response.GetDeletedCheckpointCount)
	add(m.deletedCount.WithLabelValues("workspace"), response.GetExpiredWorkspaceCount)
	add(m.failureCount.WithLabelValues("deletion"), response.GetFailedDeletionCount)
	add(m.failureCount.WithLabelValues("trace"), response.GetFailedWorkspaceCount)
	add(m.deletedBytes, response.GetDeletedBytes)
}

func (m *metrics) recordCompleteCycle(duration time.Duration) {
	m.cycleSeconds.Set(duration.Seconds())
	m.completedAt.SetToCurrentTime()
}

// addElapsedTime adds the time since startTime to the series of seconds that has label.
func addElapsedTime(seconds *prometheus.CounterVec, label string, startTime time.Time) {
	seconds.WithLabelValues(label).Add(time.Since(startTime).Seconds())
}
