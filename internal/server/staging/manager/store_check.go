package manager

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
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

// IsKeyFoundByOtherVoter reports whether the store of any other voter has key.
func (m *Manager) IsKeyFoundByOtherVoter(ctx context.Context, key string) bool {
	return m.askVoters(ctx, key, 1) == nil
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
	// The probe must not wait behind this server's own requests. A leader's accessMonitor bounds the probes.
	ctx, cancel := context.WithTimeout(store.WithRemotePacing(ctx), timeout)
	defer cancel()
	return m.config.Store.RunProbe(ctx, m.ConfirmKey)
}

// newAccessMonitor returns the accessMonitor of this server.
func (m *Manager) newAccessMonitor() *accessMonitor {
	return &accessMonitor{
		isSuspect: func() bool {
			oldest := m.state.Load().oldest
			isFlushLate := oldest != nil && getAge(oldest) > accessCheckInterval
			return len(m.ListVoterNames()) > 1 && (isFlushLate || m.config.IsStoreSuspect())
		},
		isBackupLate:     func() bool { return len(m.ListVoterNames()) > 1 && m.config.IsBackupLate() },
		probeLeader:      func(ctx context.Context) error { return m.checkAccess(ctx, leaderAccessTimeout) },
		probeFollower:    func(ctx context.Context) error { return m.askVoters(ctx, "", 1) },
		getProgressCount: func() uint64 { return m.ownWriteCount.Load() + m.config.GetConfirmedCount() },
		resign:           m.config.Node.Resign,
	}
}
