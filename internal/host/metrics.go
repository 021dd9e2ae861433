package host

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/nuvola-labs/tine/internal/errcode"
)

type metrics struct {
	callSeconds       *prometheus.HistogramVec
	autosaveFailures  prometheus.Counter
	unrecoveredMounts prometheus.Gauge
}

func newMetrics(d *daemon, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	for _, state := range []string{stateWritable, stateReadOnly, stateFenced} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tine_host_mounts", Help: "Mounts that have or had a lease, by state.", ConstLabels: prometheus.Labels{"state": state},
		}, func() float64 {
			return float64(len(d.mounts.filter(func(m *mount) bool { return !m.record.IsReadOnly && m.getState() == state })))
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tine_host_grace_remaining_seconds", Help: "Time until mounts must be read-only if no lease renewal succeeds."},
		func() float64 { return d.keeper.GetStatus().Deadline.GetRemaining().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tine_host_connected", Help: "1 if the control service acknowledged the last lease renewal."}, func() float64 {
		if d.keeper.GetStatus().Err != nil {
			return 0
		}
		return 1
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tine_host_worker_generation", Help: "Workers that the supervisor has started."},
		func() float64 { return float64(d.worker.Generation) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tine_host_waiting_builds", Help: "Checkpoints and imports that wait for the host's memory budget."},
		func() float64 { return float64(d.builds.waitingCount.Load()) })
	return &metrics{
		callSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tine_host_call_duration_seconds", Help: "API calls by method and error code.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
		}, []string{"method", "code"}),
		autosaveFailures:  factory.NewCounter(prometheus.CounterOpts{Name: "tine_host_autosave_failures_total", Help: "Autosaves that failed."}),
		unrecoveredMounts: factory.NewGauge(prometheus.GaugeOpts{Name: "tine_host_unrecovered_mounts", Help: "Mounts whose record or layer could not be opened at start-up."}),
	}
}

func (m *metrics) observeCall(method string, err error, duration time.Duration) {
	code := "ok"
	if err != nil {
		code = string(errcode.Classify(err))
	}
	m.callSeconds.WithLabelValues(method, code).Observe(duration.Seconds())
}

// newMonitoringMux serves /metrics, and /healthz, which succeeds while the host can take mounts.
func (d *daemon) newMonitoringMux(gatherer prometheus.Gatherer) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		if err := d.keeper.GetStatus().Err; err != nil {
			http.Error(response, "not connected to the control service", http.StatusServiceUnavailable)
		} else if d.getHost().IsDraining {
			http.Error(response, "draining", http.StatusServiceUnavailable)
		}
	})
	return mux
}
