package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/lease"
)

func TestLeadsLeaveTheSupervisorTimeForTheWholeSwitch(t *testing.T) {
	for _, c := range []struct{ grace, estimate, startLead, overdueLead time.Duration }{
		{4 * time.Second, 0, 2 * time.Second, 1500 * time.Millisecond},
		{2 * time.Minute, 0, 7800 * time.Millisecond, 7300 * time.Millisecond},
		{2 * time.Minute, 12 * time.Second, 25800 * time.Millisecond, 19300 * time.Millisecond},
		{2 * time.Minute, time.Hour, time.Minute, 45 * time.Second},
	} {
		var window graceWindow
		window.switchEstimate.Store(int64(c.estimate))
		startLead, overdueLead := window.getLeads(c.grace)
		require.Equal(t, c.startLead, startLead, "%+v", c)
		require.Equal(t, c.overdueLead, overdueLead, "%+v", c)
	}
}

func TestWalkOfALargeLayerBeginsBeyondHalfOfTheWindow(t *testing.T) {
	for walk, expected := range map[time.Duration]time.Duration{
		0: 7800 * time.Millisecond, 70 * time.Second: 77300 * time.Millisecond, time.Hour: 90 * time.Second,
	} {
		var window graceWindow
		window.walkEstimate.Store(int64(walk))
		startLead, _ := window.getLeads(2 * time.Minute)
		require.Equal(t, expected, startLead, "walk of %s", walk)
	}
}

func TestOnlyADeadlineBeyondTheLeadOpensTheWindow(t *testing.T) {
	const grace = time.Hour
	renew := func(remaining time.Duration) lease.Status {
		return lease.Status{Deadline: lease.Now() + lease.Instant(remaining), Grace: grace}
	}
	var window graceWindow
	lead, _ := window.getLeads(grace)
	require.False(t, window.isOpen(renew(lead/2)))

	timely := renew(grace)
	require.True(t, window.isOpen(timely))
	window.closedDeadline.Store(int64(timely.Deadline))
	require.False(t, window.isOpen(timely))
}

func TestRenewalThatWaitedForTheServiceDoesNotReopenTheWindow(t *testing.T) {
	const grace = time.Hour
	renew := func(latency time.Duration) lease.Status {
		return lease.Status{Deadline: lease.Now() + lease.Instant(grace-latency), Grace: grace, RenewalLatency: latency}
	}
	var window graceWindow
	lead, _ := window.getLeads(grace)
	late := renew(grace - lead - time.Minute)
	require.True(t, window.isOpen(late), "a late renewal keeps an open window open")
	window.closedDeadline.Store(int64(lease.Now()))
	require.False(t, window.isOpen(late))
	require.True(t, window.isOpen(renew(grace/3)))
}
