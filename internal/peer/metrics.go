package peer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	readBytes, readRequests, servedBytes, hedges, redirects, fallbacks prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, n *Node) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tine_peer_owners", Help: "Hosts that own blocks, as this host knows them."},
		func() float64 { return float64(len(n.membership.Load().owners)) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tine_peer_owners_down", Help: "Owners that this host routes around."},
		func() (count float64) {
			timeout := n.getTakeoverDelay()
			for _, owner := range n.membership.Load().owners {
				if owner.isDown(timeout) {
					count++
				}
			}
			return count
		})
	return metrics{
		readBytes:    newCounter("tine_peer_read_bytes_total", "Bytes read from peers."),
		readRequests: newCounter("tine_peer_read_requests_total", "Reads sent to peers."),
		servedBytes:  newCounter("tine_peer_served_bytes_total", "Bytes sent to peers."),
		hedges:       newCounter("tine_peer_hedges_total", "Reads passed to the next owner because one was silent or slow."),
		redirects:    newCounter("tine_peer_redirects_total", "Reads of hot blocks that the owner passed to a relay."),
		fallbacks:    newCounter("tine_peer_fallbacks_total", "Reads that went to the store because no peer helped."),
	}
}
