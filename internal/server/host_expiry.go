package server

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	maxHostExpiryInterval = time.Minute
	hostExpiryBatchSize   = 256
	// removedHostRetention is how long the id of a removed host is rejected. Its certificate name is rejected
	// permanently.
	removedHostRetention = 30 * 24 * time.Hour
	// replacedInstanceAlertAge is how long the metrics omit the pins of a replaced instance, which any crash may leave.
	replacedInstanceAlertAge = 30 * 24 * time.Hour
)

// runHostExpiry deletes the rows of hosts that have left with no mount, as those of an autoscaled fleet do.
func (s *server) runHostExpiry(ctx context.Context) {
	s.repeatTask(ctx, "expire hosts", min(s.config.HostRetention/8, maxHostExpiryInterval), func() error {
		now := time.Now()
		expiry := &catalogv1.ExpireHosts{
			LapsedBefore:  now.Add(-s.config.HostRetention).UnixNano(),
			RemovedBefore: now.Add(-removedHostRetention).UnixNano(),
		}
		for {
			ids, err := readLatest(ctx, s, func(reader *catalog.Reader) ([]string, error) {
				return reader.ListExpiredHosts(expiry, hostExpiryBatchSize)
			})
			if err != nil || len(ids) == 0 {
				return err
			}
			expiry.HostIds = ids
			operation := &catalogv1.Command_ExpireHosts{ExpireHosts: expiry}
			if _, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: operation}); err != nil {
				return err
			}
		}
	})
}

// getLapsedDuration returns how long ago the leases of host became void, or 0 if they are valid.
func getLapsedDuration(host catalog.HostState, now time.Time) time.Duration {
	if host.IsLive || host.GetLapsedAt() == 0 {
		return 0
	}
	return max(now.Sub(time.Unix(0, host.GetLapsedAt())), 0)
}

// needsRemoval reports whether host, which is not live, has pins of which the metrics must tell an operator.
func needsRemoval(host catalog.HostState, now time.Time) bool {
	isRecent := host.GetIsReplacedInstance() && getLapsedDuration(host, now) < replacedInstanceAlertAge
	return host.GetMountCount() > 0 && !isRecent
}
