package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// maxReleasedMountCount ends a removal of lapsed hosts, which every other command waits for in the applier.
const maxReleasedMountCount = 20_000

func newHostKey(id string) key        { return newKey(hostTable).addStrings(id) }
func newRemovedHostKey(id string) key { return newKey(removedHostTable).addStrings(id) }

func (t *transaction) removeHost(request *controlv1.RemoveHostRequest) (*controlv1.RemoveHostResponse, error) {
	c := call{requestID: request.GetRequestId(), kind: "remove_host", subject: request.GetHost()}
	if request.GetLapsedFor() != nil {
		c.subject = "lapsed for " + request.GetLapsedFor().AsDuration().String()
	}
	result, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		hosts, err := t.ListHosts()
		if err != nil {
			return nil, err
		}
		if request.GetLapsedFor() != nil {
			return t.removeLapsedHosts(hosts, request.GetLapsedFor().AsDuration()), nil
		}
		return t.removeNamedHost(hosts, request)
	})
	return &controlv1.RemoveHostResponse{
		HostIds: result.GetHostIds(), ReleasedMountCount: result.GetMountCount(),
		HasMore: request.GetLapsedFor() != nil && result.GetMountCount() >= maxReleasedMountCount,
	}, err
}

func (t *transaction) removeNamedHost(
	hosts []HostState, request *controlv1.RemoveHostRequest,
) (*catalogv1.Request, error) {
	isMatch := func(host HostState) bool {
		return host.GetId() == request.GetHost() || host.GetName() == request.GetHost()
	}
	matches := slices.DeleteFunc(slices.Clone(hosts), func(host HostState) bool { return !isMatch(host) })
	isMachine := func(host HostState) bool { return !host.GetIsReplacedInstance() }
	machineIndex := slices.IndexFunc(matches, isMachine)
	if slices.ContainsFunc(matches[machineIndex+1:], isMachine) && !request.GetAllIds() && t.has(ambiguousHostNames) {
		return nil, errcode.InvalidArgument.Errorf("%d host ids have the certificate name %q; give the id of one, "+
			"from `tine cluster status`, or remove them all and reject the name with --all-ids",
			len(matches), request.GetHost())
	}
	result := &catalogv1.Request{}
	for _, host := range matches {
		t.releaseHost(host.Host, result)
		if !t.has(hostRowRemoval) {
			host.IsRemoved = true
			host.LapseIndex = t.index
			t.putHost(host.Host)
		} else {
			t.rejectHostID(host.GetId(), t.command.GetTime())
		}
		// A machine that lost its disk returns with a new id under the same name, and must keep working.
		isNameShared := slices.ContainsFunc(hosts, func(other HostState) bool {
			isSuperseded := t.has(supersededHostIDs) && other.isFormerDiskOf(host)
			return other.GetName() == host.GetName() && !isMatch(other) && !isSuperseded
		})
		if !isNameShared && (!host.GetIsPinOnly() || host.GetName() == request.GetHost()) {
			t.rejectHostName(host.GetName())
		}
	}
	if len(result.HostIds) > 0 {
		return result, nil
	}
	if !request.GetAllowUnregistered() {
		return nil, errcode.NotFound.Errorf("no host has the id or name %q; `tine cluster status` shows the hosts, "+
			"and --unregistered rejects a certificate name that it does not show", request.GetHost())
	}
	t.rejectHostName(request.GetHost())
	return result, nil
}

// isFormerDiskOf reports whether h is an id that the machine of successor had earlier. Any other expired id may be
// that of another machine, which is rebooting.
func (h HostState) isFormerDiskOf(successor HostState) bool {
	return !h.IsLive && h.GetMountCount() == 0 && h.GetSession() < successor.GetJoinIndex() &&
		h.GetPeerAddress() == successor.GetPeerAddress()
}

func (t *transaction) repeatRemoval(command *catalogv1.RepeatRemoval) {
	if host := t.getHost(command.GetHostId()); host != nil {
		t.releaseHost(host, &catalogv1.Request{})
	}
	t.rejectHostID(command.GetHostId(), command.GetRemovedAt())
}

// removeLapsedHosts rejects no id and no name: an autoscaled fleet may share one certificate, and a host that does
// return finds its mounts fenced, with their changes.
func (t *transaction) removeLapsedHosts(hosts []HostState, minimumAge time.Duration) *catalogv1.Request {
	result := &catalogv1.Request{}
	limit := t.getAgeEnd() - int64(minimumAge)
	for _, host := range hosts {
		lapsedAt := cmp.Or(host.GetSteadyLapsedAt(), host.GetLapsedAt())
		if !host.IsLive && lapsedAt != 0 && lapsedAt <= limit && result.GetMountCount() < maxReleasedMountCount {
			t.deleteHost(host.Host, result)
		}
	}
	return result
}

// releaseHost ends the leases and pins of host, and adds it to result.
func (t *transaction) releaseHost(host *catalogv1.Host, result *catalogv1.Request) {
	result.HostIds = append(result.HostIds, host.GetId())
	result.MountCount += host.GetMountCount()
	for _, mount := range t.listMounts(host.GetId()) {
		t.deleteMount(host, mount)
	}
	t.cluster.PeerListVersion = t.index
}

// deleteHost is releaseHost, and also deletes the row. The id stays accepted.
func (t *transaction) deleteHost(host *catalogv1.Host, result *catalogv1.Request) {
	t.releaseHost(host, result)
	t.deleteRow(newHostKey(host.GetId()))
}

func (t *transaction) rejectHostID(id string, removedAt int64) {
	t.deleteRow(newHostKey(id))
	t.put(newRemovedHostKey(id), &catalogv1.RemovedHost{RemovedAt: removedAt})
}

func (t *transaction) rejectHostName(name string) {
	t.putValue(newKey(removedNameTable).addStrings(name), nil)
	t.cluster.PeerListVersion = t.index
}

func (h HostState) hasLapsedBefore(limit int64) bool {
	return !h.IsLive && h.GetLapsedAt() != 0 && h.GetLapsedAt() <= limit
}

// needsExpiry reports whether command would change the row of the host.
func (h HostState) needsExpiry(command *catalogv1.ExpireHosts) bool {
	if h.GetIsReplacedInstance() {
		return command.GetReplacedBefore() != 0 && h.GetSteadyLapsedAt() <= command.GetReplacedBefore()
	}
	return h.GetIsRemoved() || (!h.IsLive && h.GetLapsedAt() == 0) ||
		(h.GetMountCount() == 0 && h.hasLapsedBefore(command.GetLapsedBefore()))
}

// ListExpiredHosts returns up to limit ids for command.
func (r *Reader) ListExpiredHosts(command *catalogv1.ExpireHosts, limit int) ([]string, error) {
	var ids []string
	for _, value := range r.scan(newKey(hostTable)) {
		host := &catalogv1.Host{}
		r.decode(value, host)
		if len(ids) < limit && r.getHostState(host).needsExpiry(command) {
			ids = append(ids, host.GetId())
		}
	}
	for suffix, value := range r.scan(newKey(removedHostTable)) {
		removed := &catalogv1.RemovedHost{}
		r.decode(value, removed)
		if len(ids) < limit && removed.GetRemovedAt() <= command.GetRemovedBefore() {
			ids = append(ids, suffix.getString())
		}
	}
	return ids, r.err
}

// expireHosts releases no mount that a host is known to have: its layer may hold unsaved changes, which are unusable
// without its pins.
func (t *transaction) expireHosts(command *catalogv1.ExpireHosts) {
	for _, id := range command.GetHostIds() {
		host := t.getHostState(t.getHost(id))
		switch {
		case host.Host == nil:
			removed := getRow[catalogv1.RemovedHost](t.Reader, newRemovedHostKey(id))
			if removed != nil && removed.GetRemovedAt() <= command.GetRemovedBefore() {
				t.deleteRow(newRemovedHostKey(id))
			}
		case !host.needsExpiry(command):
		case host.GetIsRemoved():
			t.rejectHostID(id, t.command.GetTime())
		case host.GetIsReplacedInstance():
			if !t.has(permanentReplacedPins) {
				t.deleteHost(host.Host, &catalogv1.Request{})
			}
		case host.GetLapsedAt() == 0:
			// A restore, and a lapse in format version 1, record no time.
			host.LapsedAt = t.command.GetTime()
			host.SteadyLapsedAt = t.getSteadyTimestamp()
			t.putHost(host.Host)
		default:
			t.deleteRow(newHostKey(id))
		}
	}
}
