package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/server/staging/manager"
)

// stagingCollector reads the metrics of staging at each scrape.
type stagingCollector struct{ staging *manager.Manager }

func (c stagingCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c stagingCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(name string, kind prometheus.ValueType, value float64, help string) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), kind, value)
	}
	const gauge = prometheus.GaugeValue
	status, _ := c.staging.GetStatus(nil) // After an error the replica has stopped, which its own metrics show.
	emit("tine_staging_packs", gauge, float64(status.GetPackCount()), "Packs that are not known to be in the store.")
	emit("tine_staging_pack_bytes", gauge, float64(status.GetPackBytes()), "Total size of the staged packs.")
	emit("tine_staging_used_bytes", gauge, float64(c.staging.GetState().GetUsedBytes()),
		"Space in use in this server's staging file, with unpublished packs.")
	emit("tine_staging_capacity_bytes", gauge, float64(status.GetCapacityBytes()), "Limit on the staged bytes.")
	emit("tine_staging_oldest_pack_seconds", gauge, status.GetOldestSeconds(), "Age of the oldest staged pack.")
	emit("tine_staging_stuck_packs", gauge, float64(len(status.GetStuckRefs())),
		"Staged packs that have used all of their keys, up to 100. Only the leader counts them.")
	emit("tine_staging_missing_packs", gauge, float64(c.staging.GetState().GetMissingCount()),
		"Staged packs that this server could not fetch.")
	emit("tine_staging_flushed_packs_total", prometheus.CounterValue, float64(c.staging.GetFlushedCount()),
		"Staged packs that this server, as the leader, had written to the store.")
	emit("tine_staging_rejected_packs_total", prometheus.CounterValue, float64(c.staging.GetRejectedCount()),
		"Packs that this server rejected for lack of space in its staging file.")
	emit("tine_staging_bundles_total", prometheus.CounterValue, float64(c.staging.GetBundleCount()),
		"Objects of bundles that this server wrote to the store.")
}
