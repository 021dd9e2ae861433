package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

const (
	residentBytesMetric = "process_resident_memory_bytes"
	heapBytesMetric     = "go_memstats_heap_inuse_bytes"
	cacheBytesMetric    = "tine_cache_bytes"
	pollInterval        = 100 * time.Millisecond
	// maxSettlePollCount bounds the wait for prefetches to end.
	maxSettlePollCount = 100
	scrapeTimeout      = 5 * time.Second
)

// counterNames maps each counter of the hosts that a report shows to its name there.
var counterNames = map[string]string{
	"tine_store_read_bytes_total":     "store_read_bytes",
	"tine_store_read_requests_total":  "store_read_requests",
	"tine_store_write_bytes_total":    "store_write_bytes",
	"tine_store_write_requests_total": "store_write_requests",
	"tine_store_attempts_total/get":   "store_get_attempts",
	"tine_store_attempts_total/put":   "store_put_attempts",
	"tine_store_throttled_total":      "store_throttled_requests",
	"tine_peer_read_bytes_total":      "peer_read_bytes",
	"tine_peer_read_requests_total":   "peer_read_requests",
	"process_cpu_seconds_total":       "host_cpu_seconds",
}

// metrics holds counters and gauges by name, each summed over its labels. A series with one label is also
// under NAME/VALUE.
type metrics map[string]float64

func parseMetrics(input io.Reader) (metrics, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(input)
	values := metrics{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			if labels := metric.GetLabel(); len(labels) == 1 {
				values[name+"/"+labels[0].GetValue()] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return values, err
}

func (m metrics) getFetchedBytes() float64 {
	return m["tine_store_read_bytes_total"] + m["tine_peer_read_bytes_total"]
}

// scrapeSettled returns the metrics of hosts once they have stopped fetching. An unreachable host has nil.
func scrapeSettled(ctx context.Context, hosts []*host) []metrics {
	results := make([]metrics, len(hosts))
	isUnreachable := make([]bool, len(hosts))
	previousBytes := -1.0
	for range maxSettlePollCount {
		fetchedBytes := 0.0
		for index, h := range hosts {
			if !isUnreachable[index] {
				var err error
				results[index], err = h.scrapeMetrics(ctx)
				isUnreachable[index] = err != nil
			}
			fetchedBytes += results[index].getFetchedBytes()
		}
		if fetchedBytes == previousBytes || measure.SleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			break
		}
		previousBytes = fetchedBytes
	}
	return results
}

// startCounting returns a function that adds to the report what the counters of all hosts have gained since this call.
func (r *run) startCounting(ctx context.Context, prefix string) (stop func()) {
	before := scrapeSettled(ctx, r.hosts)
	return func() { r.addCounterGains(ctx, prefix, before) }
}

// countFromOrigin is startCounting for the origin of a timeline. It also reports the bytes that are cached then.
// The caller runs counting on that timeline, and calls stop after it.
func (r *run) countFromOrigin(ctx context.Context, prefix string) (counting stream, stop func()) {
	before := make([]metrics, len(r.hosts))
	scrape := func(ctx context.Context, _ measure.Arrival, _ time.Time) {
		for index, h := range r.hosts {
			if !h.isWiped {
				before[index], _ = h.scrapeMetrics(ctx) // addCounterGains notes a host without metrics.
			}
			r.AddSum(prefix+"cached_bytes_at_start", before[index][cacheBytesMetric])
		}
	}
	return stream{[]measure.Arrival{{}}, scrape}, func() { r.addCounterGains(ctx, prefix, before) }
}

func (r *run) addCounterGains(ctx context.Context, prefix string, before []metrics) {
	const startMetric = "process_start_time_seconds"
	for index, after := range scrapeSettled(ctx, r.hosts) {
		isFromZero := r.hosts[index].isWiped && before[index] == nil
		if after == nil || !isFromZero && after[startMetric] != before[index][startMetric] {
			r.AddNote(fmt.Sprintf("the counters omit %s, which was unreachable or restarted", r.hosts[index].name))
			continue
		}
		for metric, name := range counterNames {
			if value, found := after[metric]; found {
				r.AddSum(prefix+name, value-before[index][metric])
			}
		}
	}
}

// startWatchingMemory returns a function that adds to the report the largest resident size of
// h's worker since this call.
func (r *run) startWatchingMemory(ctx context.Context, h *host, name string) (stop func()) {
	return startLoop(ctx, func(ctx context.Context) {
		if values, err := h.scrapeMetrics(context.WithoutCancel(ctx)); err == nil {
			r.AddMaximum(name, values[residentBytesMetric])
		}
		_ = measure.SleepUntil(ctx, time.Now().Add(pollInterval)) // startLoop checks ctx.
	})
}

// startWatchingServers is startWatchingMemory for the largest of the servers whose metrics are known.
func (r *run) startWatchingServers(ctx context.Context) (stop func()) {
	scraper := &http.Client{Timeout: scrapeTimeout}
	return startLoop(ctx, func(ctx context.Context) {
		for _, url := range r.Backend.ServerMetricsURLs {
			if response, err := scraper.Get(url); err == nil {
				if values, err := parseMetrics(response.Body); err == nil {
					r.AddMaximum("server_peak_resident_bytes", values[residentBytesMetric])
				}
				response.Body.Close()
			}
		}
		_ = measure.SleepUntil(ctx, time.Now().Add(time.Second)) // startLoop checks ctx.
	})
}

// startLoop calls iterate repeatedly, at least once, until stop. stop ends the context and waits for the last call.
func startLoop(ctx context.Context, iterate func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for iterate(ctx); ctx.Err() == nil; {
			iterate(ctx)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
