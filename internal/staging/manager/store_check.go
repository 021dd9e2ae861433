package manager

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// The leader tests its access to the store every accessCheckInterval while a pack is staged for longer than that.
	accessCheckInterval = 5 * time.Second
	// A follower must pass that test in half of the leader's time, so a store that is slow for all moves no leader.
	leaderAccessTimeout   = 10 * time.Second
	followerAccessTimeout = leaderAccessTimeout / 2
)

// CheckStore implements staging.Policy.
func (m *Manager) CheckStore(ctx context.Context, key string) error {
	if key == "" {
		return m.checkAccess(ctx, followerAccessTimeout)
	}
	// The limit of the leader or of a host has admitted the call.
	_, err := m.config.Store.Get(store.WithRemotePacing(ctx), key, 0, 1)
	return err
}

// ConfirmKey returns nil once the voters that have found key are a majority with this server, which must read it too.
// A server that was left on a copy of the store finds what was written there, and the marker.
func (m *Manager) ConfirmKey(ctx context.Context, key string) error {
	if err := m.askVoters(ctx, key, len(m.ListVoterNames())/2); err != nil {
		return errcode.Unavailable.Errorf("no majority of the servers finds the object %q that this server has; "+
			"check that all of them reach the same store: %s", key, err.Error())
	}
	return nil
}

// askVoters returns nil once CheckStore of key has succeeded on requiredCount other voters.
func (m *Manager) askVoters(ctx context.Context, key string, requiredCount int) error {
	names := slices.DeleteFunc(m.ListVoterNames(), func(name string) bool { return name == m.config.ServerName })
	m.refreshPeers() // With staging off, nothing else calls it.
	return m.voters.checkVoters(ctx, names, requiredCount, func(ctx context.Context, name string) error {
		return m.peers.CheckStore(ctx, name, key, requestTimeout)
	})
}

// checkAccess returns nil if this server can write an object that a majority of the voters finds.
func (m *Manager) checkAccess(ctx context.Context, timeout time.Duration) error {
	// The probe must not wait behind this server's own flushes.
	ctx = store.WithMount(store.WithClass(ctx, store.ClassDemandRead), "access check")
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return m.config.Store.RunProbe(ctx, m.ConfirmKey)
}

// resignIfCutOff runs on the leader. It resigns if it cannot use the store both before and after a follower can.
func (m *Manager) resignIfCutOff(ctx context.Context) {
	oldest := m.state.Load().oldest
	isFlushLate := oldest != nil && getAge(oldest) > accessCheckInterval
	if len(m.ListVoterNames()) == 1 || (!isFlushLate && !m.config.IsStoreSuspect()) {
		return
	}
	if m.checkAccess(ctx, leaderAccessTimeout) == nil || m.askVoters(ctx, "", 1) != nil {
		return
	}
	getProgressCount := func() uint64 { return m.flushedCount.Load() + m.config.GetConfirmedCount() }
	progressCount := getProgressCount()
	startedAt := time.Now()
	err := m.checkAccess(ctx, leaderAccessTimeout)
	// In an overload the leader's queue is longer than a follower's, and its successor's would be too.
	isOnlyBusy := time.Since(startedAt) >= leaderAccessTimeout && getProgressCount() != progressCount
	if err != nil && !isOnlyBusy && ctx.Err() == nil {
		m.config.Node.Resign("another server can use the store, and this one cannot: " + err.Error())
	}
}
