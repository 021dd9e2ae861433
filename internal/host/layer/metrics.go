package layer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	openLayers, usedBytes, freeBytes, headroomBytes      prometheus.Gauge
	restrictions, flagSwitches, fullScans, examinedNames prometheus.Counter
	freezeSeconds                                        prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		openLayers: newGauge("tine_layers", "Open layers."),
		usedBytes:  newGauge("tine_layer_used_bytes", "Bytes that the layers' files take."),
		freeBytes: newGauge(
			"tine_layer_free_bytes", "Bytes that layers may still take from the host's disk, the headroom included.",
		),
		headroomBytes: newGauge("tine_layer_headroom_bytes", "Bytes that are allocated for layers, and not used yet."),
		restrictions:  newCounter("tine_layer_restrictions_total", "Layers that were stopped at their limit."),
		flagSwitches: newCounter(
			"tine_layer_flag_switches_total", "Read-only switches that needed the immutable flag.",
		),
		fullScans:     newCounter("tine_layer_full_scans_total", "Scans of a whole layer."),
		examinedNames: newCounter("tine_layer_examined_names_total", "Names examined by scans."),
		freezeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tine_layer_freeze_seconds", Help: "Time for which a capture paused writers.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}),
	}
}

func (m *metrics) observeScan(isFull bool, examinedCount int64) {
	if isFull {
		m.fullScans.Inc()
	}
	m.examinedNames.Add(float64(examinedCount))
}
