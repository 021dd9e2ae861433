package profile

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The values of the label "reason".
const (
	reasonMatched   = "matched"
	reasonPredicted = "predicted"
	reasonRequested = "requested"
	reasonHot       = "hot"
)

type metrics struct {
	reports, failedReports, failedSteps prometheus.Counter
	loadedAccesses, loadedBytes         *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		reports: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_profile_reports_total", Help: "Reports of jobs' cache misses to which a coordinator replied.",
		}),
		failedReports: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_profile_failed_reports_total", Help: "Reports that got no valid reply.",
		}),
		failedSteps: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_profile_failed_steps_total", Help: "Loads of a part of a hot set that must be repeated.",
		}),
		loadedAccesses: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_profile_loaded_accesses_total", Help: "Lookups, listings and reads made ahead of jobs.",
		}, []string{"reason"}),
		loadedBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_profile_loaded_bytes_total", Help: "File bytes of the reads made ahead of jobs.",
		}, []string{"reason"}),
	}
}
