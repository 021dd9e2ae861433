package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

type metrics struct {
	callSeconds  *prometheus.HistogramVec
	lapseCount   prometheus.Counter
	backupTime   prometheus.Gauge
	releaseCount prometheus.Counter
}

func registerMetrics(s *server) (*metrics, error) {
	m := &metrics{
		callSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "tine_server_call_seconds",
			Help:    "Duration of calls, queueing included. The code is ok, not_leader, overloaded or an error class.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}, []string{"method", "code"}),
		lapseCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_server_lapses_total", Help: "Lapses of a host's leases that this server logged.",
		}),
		releaseCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_retention_released_checkpoints_total",
			Help: "Checkpoints that retention policies released while this server led.",
		}),
		backupTime: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "tine_server_last_backup_timestamp_seconds",
			Help: "Creation time of the newest backup that this server saw as leader.",
		}),
	}
	if s.config.Registerer != nil {
		for _, collector := range append(s.newBackupGauges(),
			m.callSeconds, m.lapseCount, m.backupTime, s.store.NewCollector(), s.confirmer.NewCollector(),
			stateCollector{s}, stagingCollector{s.staging}, scrubCollector{s}, m.releaseCount,
		) {
			if err := s.config.Registerer.Register(collector); err != nil {
				return nil, err
			}
		}
	}
	return m, nil
}

var (
	rowCountDescription = prometheus.NewDesc("tine_catalog_rows",
		"Workspaces, checkpoints, packs and mounts in the catalog.", []string{"kind"}, nil)
	packBytesDescription = prometheus.NewDesc("tine_catalog_pack_bytes",
		"Total size of the registered packs.", nil, nil)
	hostCountDescription = prometheus.NewDesc("tine_catalog_hosts",
		"Hosts, by whether their leases are live or lapsed.", []string{"state"}, nil)
	lapsedMountsDescription = prometheus.NewDesc("tine_catalog_lapsed_mounts",
		"Mounts of lapsed hosts. Their pins keep garbage, and their workspaces do not expire.", nil, nil)
	lapsedAgeDescription = prometheus.NewDesc("tine_catalog_oldest_lapsed_mount_seconds",
		"Time since the earliest lapse of a host that still has mounts.", nil, nil)
	auditingDescription = prometheus.NewDesc("tine_catalog_auditing",
		"1 while the checkpoints from before a restore or recovery are being audited.", nil, nil)
	corruptCountDescription = prometheus.NewDesc("tine_catalog_corrupt_checkpoints",
		"Checkpoints from before a restore or recovery that have lost packs, until they are collected.", nil, nil)
	diskFreeDescription = prometheus.NewDesc("tine_server_disk_free_bytes",
		"Free space on the disk of the server's data directory.", nil, nil)
	suspendedDescription   = prometheus.NewDesc("tine_gc_suspended", "1 while collection is suspended.", nil, nil)
	queueLengthDescription = prometheus.NewDesc("tine_server_queued_calls",
		"Calls that wait for admission.", []string{"class"}, nil)
)

// stateCollector reads its gauges at each scrape.
type stateCollector struct{ server *server }

func (stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		rowCountDescription, packBytesDescription, hostCountDescription, lapsedMountsDescription, lapsedAgeDescription,
		auditingDescription, corruptCountDescription, suspendedDescription, queueLengthDescription,
		diskFreeDescription,
	} {
		descriptions <- description
	}
}

func (c stateCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value uint64, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	a := c.server.admission
	for class, l := range map[string]*limiter{
		"renewals":        a.renewals,
		"reconciliations": a.reconciliations,
		"commands":        a.commands,
		"reads":           a.reads,
		"listings":        a.listings,
		"operations":      a.operations,
	} {
		emit(queueLengthDescription, uint64(l.queueLength.Load()), class)
	}
	if freeBytes, err := c.server.readFreeBytes(); err == nil {
		emit(diskFreeDescription, freeBytes)
	}
	var hosts []catalog.HostState
	cluster, err := readLocal(context.Background(), c.server, func(reader *catalog.Reader) (*catalogv1.Cluster, error) {
		hosts, _ = reader.ListHosts() // GetCluster returns the same error.
		return reader.GetCluster()
	})
	if err != nil {
		return // The replica has stopped, which its own metrics show.
	}
	var liveCount, mountCount, lapsedMountCount uint64
	var oldestLapse time.Duration
	for _, host := range hosts {
		mountCount += host.GetMountCount()
		if host.IsLive {
			liveCount++
		} else if needsRemoval(host, time.Now()) {
			lapsedMountCount += host.GetMountCount()
			oldestLapse = max(oldestLapse, getLapsedDuration(host, time.Now()))
		}
	}
	emit(rowCountDescription, cluster.GetWorkspaceCount(), "workspace")
	emit(rowCountDescription, cluster.GetCheckpointCount(), "checkpoint")
	emit(rowCountDescription, cluster.GetPackCount(), "pack")
	emit(rowCountDescription, mountCount, "mount")
	emit(packBytesDescription, cluster.GetPackBytes())
	emit(hostCountDescription, liveCount, "live")
	emit(hostCountDescription, uint64(len(hosts))-liveCount, "lapsed")
	emit(lapsedMountsDescription, lapsedMountCount)
	emit(lapsedAgeDescription, uint64(oldestLapse.Seconds()))
	emit(auditingDescription, countIf(cluster.GetAuditCursor() != nil))
	emit(corruptCountDescription, cluster.GetCorruptCheckpointCount())
	emit(suspendedDescription, countIf(cluster.GetCollectionSuspended()))
}

func countIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
