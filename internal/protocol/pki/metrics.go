package pki

import "github.com/prometheus/client_golang/prometheus"

// NewExpiryCollector returns the metric on which to alert before the node's certificate expires.
func (c *Credentials) NewExpiryCollector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tine_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which this node's certificate expires.",
	}, func() float64 { return float64(c.GetExpiry().Unix()) })
}
