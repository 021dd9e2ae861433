package gateway

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
)

// newIdleFleet returns hosts with no mounts, of which the first warmCount are warm for "main".
func newIdleFleet(hostCount, warmCount int) *fleet {
	f := newFleet(nil, nil, slog.Default())
	for index := range hostCount {
		h := &host{name: fmt.Sprint("host", index), isLive: true}
		h.nameHash = hashText(h.name)
		status := &tinev1.GetHostStatusResponse{Connected: true}
		status.Placement = &tinev1.PlacementStatus{MaxMountCount: 1000}
		if index < warmCount {
			status.Placement.WarmWorkspaces = []string{"main"}
		}
		f.setStatus(h, status)
		f.hosts = append(f.hosts, h)
	}
	return f
}

func TestPlacementPrefersWarmHostsAndSpreadsAStorm(t *testing.T) {
	const hostCount, warmCount = 100, 3
	f := newIdleFleet(hostCount, warmCount)
	f.hosts[hostCount-1].status.Draining = true
	f.hosts[hostCount-2].isLive = false
	f.markUnreachable(f.hosts[hostCount-3])
	f.avoidHost(f.hosts[hostCount-4])
	usable := f.hosts[:hostCount-4]
	for count := range 10*len(usable) + coldHostPenalty*warmCount {
		h, err := f.reserveHost("main", nil)
		require.NoError(t, err)
		if count < coldHostPenalty*warmCount {
			require.Contains(t, f.hosts[:warmCount], h)
		}
		f.finishMount(h, true)
	}
	for index, h := range usable {
		expected := 10
		if index < warmCount {
			expected += coldHostPenalty
		}
		require.EqualValues(t, expected, h.getLoad(), h.name)
	}
}

func TestKeysKeepTheirHostWhenAnotherLeaves(t *testing.T) {
	f := newIdleFleet(10, 0)
	counts := map[*host]int{}
	for index := range 1000 {
		key := fmt.Sprint(index)
		h, err := f.selectByKey(key, nil)
		require.NoError(t, err)
		counts[h]++
		remaining, err := f.selectByKey(key, f.hosts[:1])
		require.NoError(t, err)
		require.Equal(t, h != f.hosts[0], h == remaining)
	}
	for _, h := range f.hosts {
		require.InDelta(t, 100, counts[h], 40)
	}
}

func BenchmarkReserveHost(b *testing.B) {
	f := newIdleFleet(1000, 500)
	for b.Loop() {
		h, _ := f.reserveHost("main", nil)
		f.finishMount(h, false)
	}
}
