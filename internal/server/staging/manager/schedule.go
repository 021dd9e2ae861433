package manager

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// backlogOverdueAge replaces overdueAge while hosts have a backlog. A published pack is on a majority already, so
	// its fetches and its flush yield to the packs that are not acknowledged yet.
	backlogOverdueAge = 20 * time.Second
	// backlogPollInterval is the pause between two calls of pollBacklog, and the timeout of each.
	backlogPollInterval = 500 * time.Millisecond
	// backlogReportValidity covers a poll whose replies are late.
	backlogReportValidity = 2 * time.Second
)

// schedule selects the staged packs that are due to be fetched and flushed.
type schedule struct {
	// requiredIndex is the last command whose pack a backlog does not defer.
	requiredIndex uint64
	isDeferring   bool
	// isBundling says that the oldest packs are being stored. Further copies of the bundled ones behind them would only
	// take the links and the processors from the writers, and so make more packs overdue.
	isBundling bool
}

func (s schedule) isOverdue(staged *catalogv1.StagedPack) bool {
	_, isBundled := getBundle(staged)
	switch {
	case staged.GetIndex() <= s.requiredIndex:
	case s.isDeferring, isBundled && s.isBundling:
		return getAge(staged) >= backlogOverdueAge
	case isBundled:
		return getAge(staged) >= bundledOverdueAge
	}
	return getAge(staged) >= overdueAge
}

// getSchedule defers no pack that a repair, a removal or WaitForFlush needs, and none once 3/4 of the space is used.
func (m *Manager) getSchedule() schedule {
	state := m.state.Load()
	requiredIndex := max(state.registry.GetIndex(), m.waiters.getAwaitedIndex())
	for _, registration := range state.registry.GetServers() {
		requiredIndex = max(requiredIndex, registration.GetRetireIndex())
	}
	reportedAt := m.backlogReportedAt.Load()
	hasBacklog := m.service.HasBacklog() || (reportedAt != nil && time.Since(*reportedAt) < backlogReportValidity)
	hasSpace := state.getUsedBytes() <= state.getLimitBytes()/4*3
	return schedule{
		requiredIndex: requiredIndex, isDeferring: hasBacklog && hasSpace,
		isBundling: hasSpace && time.Since(state.advancedAt) < overdueAge,
	}
}

// pollBacklog runs on the leader, which sees no backlog itself because hosts prefer followers. A single slow follower
// must not defer the flushes, so a majority has to report one.
func (m *Manager) pollBacklog(ctx context.Context) {
	if oldest := m.state.Load().oldest; oldest == nil || getAge(oldest) < overdueAge/2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, backlogPollInterval)
	defer cancel()
	members := m.ListMemberNames()
	if len(m.selectServers(ctx, members, (*controlv1.GetStateResponse).GetHasBacklog)) > len(members)/2 {
		m.backlogReportedAt.Store(new(time.Now()))
	}
}
