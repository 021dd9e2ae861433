package verify

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/datapath"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

// observedSource calls onRead during each read.
type observedSource struct {
	snapshottest.Packs
	onRead func()
}

func (s *observedSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	s.onRead()
	return s.Packs.Read(ctx, extent)
}

func TestListingOfPacksProgressesOnlyByItsReads(t *testing.T) {
	t.Parallel()
	source := &observedSource{}
	result, err := snapshot.Build(t.Context(), snapshot.NewReader(&source.Packs, snapshot.ReaderConfig{}),
		snapshottest.Files{"directory/file": snapshottest.NewFile("data")}.GetChange(),
		snapshot.BuildConfig{Packs: source.GetWriterConfig()})
	require.NoError(t, err)
	checker := NewReuseChecker(&datapath.Path{
		Reader:  snapshot.NewReader(source, snapshot.ReaderConfig{}),
		Limiter: limit.New(limit.Config{}), ConfirmationLimiter: limit.New(limit.Config{}),
	}, nil, slog.New(slog.DiscardHandler))
	var readCount int
	var growthDuringReads uint64
	source.onRead = func() {
		readCount++
		before := checker.GetProgressCount()
		growthDuringReads += checker.GetProgressCount() - before
	}
	require.NoError(t, checker.CheckPacks(t.Context(), result))
	require.Positive(t, readCount)
	require.Zero(t, growthDuringReads)
	require.Positive(t, checker.GetProgressCount())
}
