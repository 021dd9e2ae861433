package server

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/scrub"
)

func (s *server) newScrubber() *scrub.Scrubber {
	return scrub.New(scrub.Config{
		ClusterID: s.config.Credentials.Identity().ClusterID, Store: s.store.Verifier,
		ReadCatalog: func(ctx context.Context, read func(*catalog.Reader) error) error {
			_, err := readLocal(ctx, s, func(reader *catalog.Reader) (struct{}, error) {
				return struct{}{}, read(reader)
			})
			return err
		},
		Execute: collectedCatalog{s}.Execute, ReadPack: s.staging.ReadPack,
		IsFoundByOtherServer: s.staging.IsKeyFoundByOtherVoter, WaitForCollector: s.collector.WaitForCycle,
		RewriteObject: s.collector.RewriteObject,
		Interval:      s.config.ScrubInterval, BytesPerSecond: s.config.ScrubRate,
		Logger: s.config.Logger, Registerer: s.config.Registerer,
	})
}

// runScrub first waits for the commands of earlier terms, which hold the scrub's cursor.
func (s *server) runScrub(ctx context.Context) {
	s.retryTask(ctx, "read the catalog for the scrub", func() error {
		_, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
		return err
	})
	s.scrubber.Run(ctx)
}

func checkSuspectPackCount(packs []*controlv1.PackID) error {
	return limits.CheckCount("number of packs", len(packs), limits.MaxSuspectPackCount)
}

func (s *server) ReportSuspectPacks(
	ctx context.Context, request *connect.Request[controlv1.ReportSuspectPacksRequest],
) (*connect.Response[controlv1.ReportSuspectPacksResponse], error) {
	if err := checkSuspectPackCount(request.Msg.GetPacks()); err != nil {
		return nil, err
	}
	if _, err := s.node.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	err := s.scrubber.RecordReport(ctx, request.Msg.GetPacks())
	return connect.NewResponse(&controlv1.ReportSuspectPacksResponse{}), err
}

func (s *server) FindSuspectPacks(
	ctx context.Context, request *connect.Request[controlv1.FindSuspectPacksRequest],
) (*connect.Response[controlv1.FindSuspectPacksResponse], error) {
	if err := checkSuspectPackCount(request.Msg.GetPacks()); err != nil {
		return nil, err
	}
	response, err := readLatest(ctx, s, func(reader *catalog.Reader) (*controlv1.FindSuspectPacksResponse, error) {
		return reader.FindSuspectPacks(request.Msg)
	})
	return connect.NewResponse(response), err
}

func (s *server) describeScrub(reader *catalog.Reader) (*controlv1.ScrubStatus, error) {
	cluster, _ := reader.GetCluster() // ListLossSearches returns the same errors.
	progress, _ := reader.GetScrubProgress()
	searches, err := reader.ListLossSearches(0, 1)
	status := &controlv1.ScrubStatus{
		Enabled: s.config.ScrubInterval > 0, Running: progress.GetCursor() != nil, Searching: len(searches) > 0,
		CheckedPackCount: progress.GetPackCount(), SuspectPackCount: cluster.GetSuspectPackCount(),
	}
	if startedAt := progress.GetCompleteStartedAt(); startedAt != 0 {
		status.LastPassAgeSeconds = new(time.Since(time.Unix(0, startedAt)).Seconds())
		status.LastPassSeconds = new(time.Duration(progress.GetCompleteEndedAt() - startedAt).Seconds())
	}
	return status, err
}

var (
	suspectPacksDescription = prometheus.NewDesc("tine_scrub_suspect_packs",
		"Registered packs that were missing, changed or unreadable at their last check.", nil, nil)
	markedCountDescription = prometheus.NewDesc("tine_scrub_corrupt_checkpoints",
		"Checkpoints that need data which the store has lost, until that is back or they are collected.", nil, nil)
	passAgeDescription = prometheus.NewDesc("tine_scrub_last_pass_age_seconds",
		"Time since the start of the last complete pass, or else of the first. Absent if the scrub is off.", nil, nil)
)

// scrubCollector reads its gauges at each scrape.
type scrubCollector struct{ server *server }

func (scrubCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- suspectPacksDescription
	descriptions <- markedCountDescription
	descriptions <- passAgeDescription
}

func (c scrubCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value float64) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
	}
	// It fails only if the replica has stopped, which its own metrics show.
	_, _ = readLocal(context.Background(), c.server, func(reader *catalog.Reader) (struct{}, error) {
		cluster, _ := reader.GetCluster() // GetScrubProgress returns the same error.
		progress, err := reader.GetScrubProgress()
		if err != nil {
			return struct{}{}, err
		}
		emit(suspectPacksDescription, float64(cluster.GetSuspectPackCount()))
		emit(markedCountDescription, float64(cluster.GetLossMarkCount()))
		if c.server.config.ScrubInterval > 0 {
			startedAt := cmp.Or(progress.GetCompleteStartedAt(), progress.GetStartedAt(), time.Now().UnixNano())
			emit(passAgeDescription, time.Since(time.Unix(0, startedAt)).Seconds())
		}
		return struct{}{}, nil
	})
}
