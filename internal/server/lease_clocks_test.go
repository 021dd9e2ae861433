package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func buildLiveHost(session uint64) []catalog.HostState {
	return []catalog.HostState{{Host: &catalogv1.Host{Id: "id", Name: "name", Session: session}, IsLive: true}}
}

func TestRenewalAfterTheDecisionToLapseIsNotAcknowledged(t *testing.T) {
	var clocks leaseClocks
	start := time.Now()
	require.Empty(t, clocks.findLapses(buildLiveHost(5), start, time.Minute, 0))
	require.Zero(t, clocks.recordContact("id", "name", start.Add(time.Minute)))
	require.Empty(t, clocks.findLapses(buildLiveHost(5), start.Add(2*time.Minute), time.Minute, 0))

	late := start.Add(3 * time.Minute)
	require.Len(t, clocks.findLapses(buildLiveHost(5), late, time.Minute, 0), 1)
	require.EqualValues(t, 5, clocks.recordContact("id", "name", late))
	require.Len(
		t, clocks.findLapses(buildLiveHost(5), late, time.Minute, 0), 1, "a lapse of unknown outcome is proposed again",
	)
	require.Empty(t, clocks.findLapses(buildLiveHost(9), late, time.Minute, 0), "the next session is not affected")
}

func TestDowntimeAndOtherCertificatesDoNotCount(t *testing.T) {
	var clocks leaseClocks
	start := time.Now()
	clocks.findLapses(buildLiveHost(5), start, time.Minute, 0)
	require.Empty(t, clocks.findLapses(buildLiveHost(5), start.Add(time.Hour), time.Minute, time.Hour-time.Second))
	clocks.recordContact("id", "other", start.Add(time.Hour+time.Minute))
	require.Len(t, clocks.findLapses(buildLiveHost(5), start.Add(time.Hour+time.Minute), time.Minute, 0), 1)
}
