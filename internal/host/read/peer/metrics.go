package peer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	readBytes, readRequests, servedBytes, hedges, redirects, fallbacks prometheus.Counter
	packLoads, writtenBytes, reloadedBytes, followedBytes              prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, n *Node) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "tine_peer_" + name, Help: help})
	}
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tine_peer_" + name, Help: help},
			func() float64 { return float64(getValue()) })
	}
	addGauge("owners", "Hosts that own blocks, as this host knows them.",
		func() int64 { return n.countOwners(func(*owner) bool { return true }) })
	addGauge("owners_down", "Owners that this host routes around.", func() int64 {
		timeout := n.getTakeoverDelay()
		return n.countOwners(func(o *owner) bool { return o.isDown(timeout) })
	})
	addGauge("owners_joining", "Owners that have not yet copied their share of the resident packs.",
		func() int64 { return n.countOwners(n.isJoining) })
	addGauge("resident_packs", "Packs that the fleet keeps resident, as this host knows them.",
		func() int64 { return int64(n.share.plan.Load().packCount) })
	addGauge("resident_bytes", "This host's share of the resident packs, which eviction spares.",
		func() int64 { return n.share.plan.Load().byteCount })
	addGauge("resident_missing_bytes", "The part of this host's share that it has yet to fetch, in whole stripes.",
		func() int64 { return n.share.plan.Load().missingBytes })
	addGauge("resident_excess_bytes", "What this host's share would add if half of its cache had space for it.",
		func() int64 { return n.share.plan.Load().excessBytes })
	addGauge("followed_missing_bytes", "The part of the packs that this host follows that it has yet to copy.",
		func() int64 { return n.follower.missingBytes.Load() })
	return metrics{
		readBytes:    newCounter("read_bytes_total", "Bytes received from peers."),
		readRequests: newCounter("read_requests_total", "Reads sent to peers."),
		servedBytes:  newCounter("served_bytes_total", "Bytes sent to peers."),
		hedges: newCounter(
			"hedges_total", "Reads passed to the next owner or loader because one was unresponsive.",
		),
		redirects:     newCounter("redirects_total", "Reads of hot blocks that the owner passed to a cell or a relay."),
		fallbacks:     newCounter("fallbacks_total", "Reads that went to the store because no peer helped."),
		packLoads:     newCounter("pack_loads_total", "Store reads of a whole pack, or of all its missing stripes."),
		writtenBytes:  newCounter("written_bytes_total", "Bytes of this host's uploads that their owners have taken."),
		followedBytes: newCounter("followed_bytes_total", "Bytes copied of the packs that this host follows."),
		reloadedBytes: newCounter("resident_fetched_bytes_total", "Bytes that this host has fetched for its share."),
	}
}

func (n *Node) countOwners(isCounted func(*owner) bool) (count int64) {
	for _, o := range n.membership.Load().owners {
		if isCounted(o) {
			count++
		}
	}
	return count
}
