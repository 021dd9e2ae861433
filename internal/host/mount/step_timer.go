package mount

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/host/call"
)

func newStepHistogram(factory promauto.Factory) *prometheus.HistogramVec {
	return factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tine_host_mount_step_duration_seconds",
		Help: "The consecutive steps of a fork or mount. A step excludes the time that it shares with " +
			"an earlier one.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	}, []string{"step"})
}

// stepTimer divides the duration of one fork or mount among its steps.
type stepTimer struct {
	histogram *prometheus.HistogramVec
	startTime time.Time
	// steps is nil unless a client's call makes the mount.
	steps *call.Steps
}

// endStep attributes the time since the previous step's end to step.
func (t *stepTimer) endStep(step string) {
	now := time.Now()
	t.histogram.WithLabelValues(step).Observe(now.Sub(t.startTime).Seconds())
	if t.steps != nil {
		t.steps.Add(step, now.Sub(t.startTime))
	}
	t.startTime = now
}
