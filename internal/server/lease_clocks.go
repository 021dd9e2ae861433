package server

import (
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/server/catalog"
)

// leaseClocks hold when the leader last had contact with each live host. They are in memory only, and restart in each
// term.
//
// A lapse takes a commit, and a renewal that arrives meanwhile would still find the host live in the catalog. If it
// were acknowledged, the host would write for another grace window while others may mount. So the decision to lapse
// a session and the record of a renewal share one lock, and no renewal of a lapsing session is acknowledged.
type leaseClocks struct {
	// leaderClock does not restart. The checks of the other clocks keep it running while no command commits.
	leaderClock catalog.LeaderClock

	mutex sync.Mutex
	hosts map[string]*leaseClock
}

type leaseClock struct {
	hostName      string
	lastContactAt time.Time
	// lapsingSession is the session whose lapse has been decided, whether or not that is committed yet.
	lapsingSession uint64
	// These count only the instance that holds the session, and not a clone that waits for it.
	// holderIdleFrom is the time of its last renewal, plus the backoff that this announced.
	holderRenewalCount uint64
	holderIdleFrom     time.Time
	holderReplyNumber  uint64
}

func (c *leaseClocks) resetAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hosts = nil
}

// recordContact restarts a host's clock, and returns its lapsing session or 0.
// A host with no clock gets one at the next findLapses, which is later and so is safe.
func (c *leaseClocks) recordContact(hostID, hostName string, now time.Time) (lapsingSession uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clock := c.hosts[hostID]
	if clock == nil || clock.hostName != hostName {
		return 0
	}
	if now.After(clock.lastContactAt) {
		clock.lastContactAt = now
	}
	return clock.lapsingSession
}

// recordHolderRenewal does not count a renewal that repeats a replyNumber other than 0. Its sender has received
// nothing in between, so it may have died long before the first of them arrived.
func (c *leaseClocks) recordHolderRenewal(hostID, hostName string, replyNumber uint64, idleFrom time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if clock := c.hosts[hostID]; clock != nil && clock.hostName == hostName {
		if replyNumber == 0 || replyNumber != clock.holderReplyNumber {
			clock.holderRenewalCount++
		}
		clock.holderReplyNumber = replyNumber
		clock.holderIdleFrom = idleFrom
	}
}

// getHolderActivity returns zeros for a host with no clock, whose session or leader is new.
func (c *leaseClocks) getHolderActivity(hostID string, now time.Time) (renewalCount uint64, idleTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if clock := c.hosts[hostID]; clock != nil {
		return clock.holderRenewalCount, now.Sub(clock.holderIdleFrom)
	}
	return 0, 0
}

// findLapses returns the live hosts that have been idle for longer than timeout, and those whose lapse was decided
// earlier and is not yet committed. downtime is time since the last call that counts against no host.
func (c *leaseClocks) findLapses(
	hosts []catalog.HostState, now time.Time, timeout, downtime time.Duration,
) (lapses []catalog.HostState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clocks := make(map[string]*leaseClock, len(hosts))
	for _, host := range hosts {
		if !host.IsLive {
			continue
		}
		clock := c.hosts[host.GetId()]
		if clock == nil {
			clock = &leaseClock{hostName: host.GetName(), lastContactAt: now, holderIdleFrom: now}
		}
		if clock.lastContactAt.Before(now) {
			clock.lastContactAt = clock.lastContactAt.Add(min(downtime, now.Sub(clock.lastContactAt)))
		}
		if downtime > 0 {
			clock.holderIdleFrom = now
		}
		if now.Sub(clock.lastContactAt) > timeout {
			clock.lapsingSession = host.GetSession()
		}
		if clock.lapsingSession == host.GetSession() {
			lapses = append(lapses, host)
		}
		clocks[host.GetId()] = clock
	}
	c.hosts = clocks
	return lapses
}

func (c *leaseClocks) getIdleTime(hostID string, now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if clock := c.hosts[hostID]; clock != nil {
		return max(now.Sub(clock.lastContactAt), 0)
	}
	return 0
}
