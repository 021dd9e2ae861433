package server

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
)

type metrics struct {
	callSeconds *prometheus.HistogramVec
	lapseCount  prometheus.Counter
	backupTime  prometheus.Gauge
}

func registerMetrics(s *server) (*metrics, error) {
	m := &metrics{
		callSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tine_server_call_seconds", Help: "Duration of calls, queueing included. The code is ok, not_leader, overloaded or an error class.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}, []string{"method", "code"}),
		lapseCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_server_lapses_total", Help: "Lapses of a host's leases that this server logged.",
		}),
		backupTime: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "tine_server_last_backup_timestamp_seconds", Help: "Creation time of the newest backup that this server saw as leader.",
		}),
	}
	if s.config.Registerer != nil {
		for _, collector := range []prometheus.Collector{m.callSeconds, m.lapseCount, m.backupTime, stateCollector{s}} {
			if err := s.config.Registerer.Register(collector); err != nil {
				return nil, err
			}
		}
	}
	return m, nil
}

var (
	rowCountDescription    = prometheus.NewDesc("tine_catalog_rows", "Workspaces, checkpoints, packs and mounts in the catalog.", []string{"kind"}, nil)
	packBytesDescription   = prometheus.NewDesc("tine_catalog_pack_bytes", "Total size of the registered packs.", nil, nil)
	hostCountDescription   = prometheus.NewDesc("tine_catalog_hosts", "Hosts, by whether their leases are live or lapsed.", []string{"state"}, nil)
	suspendedDescription   = prometheus.NewDesc("tine_gc_suspended", "1 while collection is suspended.", nil, nil)
	queueLengthDescription = prometheus.NewDesc("tine_server_queued_calls", "Calls that wait for admission.", []string{"class"}, nil)
)

// stateCollector reads its gauges at each scrape.
type stateCollector struct{ server *server }

func (stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{rowCountDescription, packBytesDescription, hostCountDescription, suspendedDescription, queueLengthDescription} {
		descriptions <- description
	}
}

func (c stateCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value uint64, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	a := c.server.admission
	for class, l := range map[string]*limiter{
		"renewals": a.renewals, "reconciliations": a.reconciliations, "commands": a.commands, "reads": a.reads, "operations": a.operations,
	} {
		emit(queueLengthDescription, uint64(l.queueLength.Load()), class)
	}
	var hosts []catalog.HostState
	cluster, err := readLocal(context.Background(), c.server, func(reader *catalog.Reader) (*catalogv1.Cluster, error) {
		hosts, _ = reader.ListHosts() // GetCluster returns the same error.
		return reader.GetCluster()
	})
	if err != nil {
		return // The replica has stopped, which its own metrics show.
	}
	var liveCount, mountCount, suspended uint64
	for _, host := range hosts {
		mountCount += host.GetMountCount()
		if host.IsLive {
			liveCount++
		}
	}
	if cluster.GetCollectionSuspended() {
		suspended = 1
	}
	emit(rowCountDescription, cluster.GetWorkspaceCount(), "workspace")
	emit(rowCountDescription, cluster.GetCheckpointCount(), "checkpoint")
	emit(rowCountDescription, cluster.GetPackCount(), "pack")
	emit(rowCountDescription, mountCount, "mount")
	emit(packBytesDescription, cluster.GetPackBytes())
	emit(hostCountDescription, liveCount, "live")
	emit(hostCountDescription, uint64(len(hosts))-liveCount, "lapsed")
	emit(suspendedDescription, suspended)
}
