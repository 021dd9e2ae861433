package catalog

import (
	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const newHostIDAdvice = "give the host a new id: stop its daemon, delete only host.json in its data directory, " +
	"and start it again, which keeps unsaved changes for `tine rescue`"

// HostState is a host's row, and whether its leases are valid.
type HostState struct {
	*catalogv1.Host
	// IsLive is false from a lapse or a restore until the host's next Reconcile, and for an unknown host.
	IsLive bool
}

// CheckCaller rejects the certificate name of a host that an operator has removed, and the grant of a revoked token.
func (r *Reader) CheckCaller(name string) error {
	if r.grant != nil && r.hasRow(newKey(revokedTokenTable).addStrings(r.grant.GetTokenId())) {
		return r.finish(access.NewRevocationError(r.grant.GetTokenId()))
	}
	if name != "" && r.hasRow(newKey(removedNameTable).addStrings(name)) {
		return r.finish(errcode.PermissionDenied.Errorf(
			"host %q %w; issue it a certificate with a new name", name, contract.ErrHostRemoved,
		))
	}
	return r.err
}

// isCurrent reports whether a session or lease of host that started at index is still in force.
func (r *Reader) isCurrent(host *catalogv1.Host, index uint64) bool {
	return host != nil && index > max(host.GetLapseIndex(), r.cluster.GetFenceIndex())
}

func (r *Reader) getHostState(host *catalogv1.Host) HostState {
	return HostState{Host: host, IsLive: r.isCurrent(host, host.GetSession())}
}

// authenticateHost returns the row of a host, or nil for an unknown one, if caller may act as that host.
func (r *Reader) authenticateHost(hostID, caller string) (*catalogv1.Host, error) {
	host := r.getHost(hostID)
	switch {
	case host.GetIsRemoved() || (host == nil && r.hasRow(newRemovedHostKey(hostID))):
		return nil, errcode.PermissionDenied.Errorf("host id %q %w; %s", hostID, contract.ErrHostRemoved,
			newHostIDAdvice)
	case caller == "":
		return nil, errcode.PermissionDenied.Errorf("acting as host id %q needs a host's certificate", hostID)
	case host != nil && host.GetName() != caller:
		return nil, errcode.PermissionDenied.Errorf(
			"host id %q belongs to certificate name %q, not %q; use that certificate, or %s",
			hostID, host.GetName(), caller, newHostIDAdvice,
		)
	}
	return host, nil
}

// checkSession returns the host of mount if the session in it is the current one and has not lapsed.
func (r *Reader) checkSession(mount *controlv1.MountIdentity, caller string) (*catalogv1.Host, error) {
	host, err := r.authenticateHost(mount.GetHostId(), caller)
	if err == nil && (mount.GetSession() != host.GetSession() || !r.isCurrent(host, host.GetSession())) {
		err = errcode.StaleSession.Errorf(
			"session %d of host %q has lapsed or been replaced; the host must reconcile", mount.GetSession(), caller,
		)
	}
	return host, err
}

// GetHost returns the state of a host for which caller may act, and the ids of the mounts that it has lost.
func (r *Reader) GetHost(hostID, caller string) (state HostState, lostMountIDs []string, err error) {
	host, err := r.authenticateHost(hostID, caller)
	state = r.getHostState(host)
	for suffix := range r.scan(newKey(lostMountTable).addStrings(hostID)) {
		// A loss is final for the host, so one that its Reconcile may undo is left to that.
		if state.IsLive || r.findReclaimableWorkspace(r.getMount(hostID, suffix.getString())) == nil {
			lostMountIDs = append(lostMountIDs, suffix.getString())
		}
	}
	return state, lostMountIDs, r.finish(err)
}

// GetLostReasons returns, by mount id, why the given mounts of a host have lost their leases.
func (r *Reader) GetLostReasons(hostID string, mountIDs []string) (map[string]string, error) {
	reasons := make(map[string]string, len(mountIDs))
	for _, mountID := range mountIDs {
		reasons[mountID] = r.getMount(hostID, mountID).GetLostReason()
	}
	return reasons, r.err
}

// ListHosts returns the hosts that have not been removed, by id.
func (r *Reader) ListHosts() ([]HostState, error) {
	var hosts []HostState
	for _, value := range r.scan(newKey(hostTable)) {
		host := &catalogv1.Host{}
		r.decode(value, host)
		if !host.GetIsRemoved() {
			hosts = append(hosts, r.getHostState(host))
		}
	}
	return hosts, r.err
}

// ListRemovedNames returns the certificate names that CheckCaller rejects.
func (r *Reader) ListRemovedNames() (names []string, err error) {
	for suffix := range r.scan(newKey(removedNameTable)) {
		names = append(names, suffix.getString())
	}
	return names, r.err
}

// ListRemovedIDs returns the host ids that are rejected, each with its time of removal in Unix nanoseconds.
func (r *Reader) ListRemovedIDs() (map[string]int64, error) {
	removalTimes := map[string]int64{}
	for suffix, value := range r.scan(newKey(removedHostTable)) {
		removed := &catalogv1.RemovedHost{}
		r.decode(value, removed)
		removalTimes[suffix.getString()] = removed.GetRemovedAt()
	}
	return removalTimes, r.err
}

func (t *transaction) lapseHost(command *catalogv1.Lapse) {
	host := t.getHost(command.GetHostId())
	if host.GetSession() != command.GetSession() || !t.isCurrent(host, host.GetSession()) {
		return
	}
	t.appendExpiryEvents(host)
	host.LapseIndex = t.index
	if t.has(expiryTimes) {
		host.LapsedAt = t.command.GetTime()
		host.SteadyLapsedAt = t.getSteadyTimestamp()
	}
	t.cluster.PeerListVersion = t.index
	t.putHost(host)
}
