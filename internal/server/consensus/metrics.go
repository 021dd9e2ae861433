package consensus

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

type metrics struct {
	commitSeconds, syncSeconds, entryCommands, readBatchSize prometheus.Histogram
	applySeconds, appliedCommands, leaderChanges             prometheus.Counter
	snapshots                                                *prometheus.CounterVec

	registerer prometheus.Registerer
	registered []prometheus.Collector
}

func registerMetrics(n *Node) (*metrics, error) {
	const prefix = "tine_consensus_"
	var collectors []prometheus.Collector
	addHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		histogram := prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    prefix + name,
			Help:    help,
			Buckets: buckets,
		})
		collectors = append(collectors, histogram)
		return histogram
	}
	addCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
		collectors = append(collectors, counter)
		return counter
	}
	addGauge := func(name, help string, getValue func(Status) uint64) {
		collectors = append(collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(getValue(n.GetStatus())) }))
	}
	latencies := prometheus.ExponentialBuckets(0.00025, 2, 16)
	sizes := prometheus.ExponentialBuckets(1, 4, 7)
	m := &metrics{
		commitSeconds:   addHistogram("commit_seconds", "Time from proposing a command to its result.", latencies),
		syncSeconds:     addHistogram("log_sync_seconds", "Time of one synced write to the log.", latencies),
		entryCommands:   addHistogram("entry_commands", "Commands in one proposed log entry.", sizes),
		readBatchSize:   addHistogram("read_batch_size", "Reads that share one confirmation of leadership.", sizes),
		applySeconds:    addCounter("apply_seconds_total", "Time in the state machine. A rate of 1 is saturation."),
		appliedCommands: addCounter("applied_commands_total", "Commands applied on this server."),
		leaderChanges:   addCounter("leader_changes_total", "Times that this server learned of a leader."),
		snapshots: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "snapshots_total", Help: "Snapshot transfers by outcome: sent, failed or installed.",
		}, []string{"outcome"}),
		registerer: n.config.Registerer,
	}
	addGauge("term", "Current Raft term.", func(s Status) uint64 { return s.Term })
	addGauge("is_leader", "1 on the leader.", func(s Status) uint64 { return countTrue(s.IsLeader) })
	addGauge("has_leader", "1 if this server knows a leader.", func(s Status) uint64 {
		return countTrue(s.Leader.Name != "")
	})
	addGauge("is_rejoining", "1 until this server has passed the rejoin check.", func(s Status) uint64 {
		return countTrue(s.RejoinPhase != replica.Active.String())
	})
	addGauge(
		"unreachable_members", "Members that do not respond to this leader; 0 on other servers.",
		func(s Status) (count uint64) {
			for _, member := range s.Members {
				count += countTrue(s.IsLeader && !member.IsReachable)
			}
			return count
		},
	)
	addGauge("commit_index", "Last log entry known to be committed.", func(s Status) uint64 { return s.CommitIndex })
	addGauge("applied_index", "Last log entry applied on this server.", func(s Status) uint64 { return s.AppliedIndex })
	addGauge("log_bytes", "Size of the retained log entries.", func(s Status) uint64 { return s.LogBytes })
	addGauge("state_bytes", "Size of the state machine's files.", func(Status) uint64 { return n.GetStateBytes() })
	if m.registerer == nil {
		return m, nil
	}
	for _, collector := range append(collectors, m.snapshots) {
		if err := m.registerer.Register(collector); err != nil {
			m.unregister()
			return nil, fmt.Errorf("register the consensus metrics: %w", err)
		}
		m.registered = append(m.registered, collector)
	}
	return m, nil
}

func (m *metrics) unregister() {
	for _, collector := range m.registered {
		m.registerer.Unregister(collector)
	}
}

// GetStateBytes returns the size of the state machine's files, or zero once the node is closed.
func (n *Node) GetStateBytes() uint64 {
	state, err := n.directory.AcquireState()
	if err != nil {
		return 0
	}
	defer n.releaseState(state)
	return state.GetDiskBytes()
}

func countTrue(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
