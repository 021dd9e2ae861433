package server

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/server/catalog"
)

// DecideLapses makes the lease clocks of h's server decide to lapse every live host, and proposes no command.
func (h *Health) DecideLapses(ctx context.Context) (lapseCount int, err error) {
	s := h.server.Load()
	hosts, err := readLatest(ctx, s, (*catalog.Reader).ListHosts)
	s.leases.findLapses(hosts, time.Now(), time.Hour, 0)
	return len(s.leases.findLapses(hosts, time.Now().Add(time.Hour), time.Minute, 0)), err
}

// EndRunningBackup does what a new leader does with a backup of its predecessor.
func (h *Health) EndRunningBackup(ctx context.Context) error {
	s := h.server.Load()
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return err
	}
	return endBackup(ctx, collectedCatalog{s}.Execute, cluster.GetBackupBeginIndex(), "")
}

// CreateBackup does the work of one try of Backup.
func (h *Health) CreateBackup(ctx context.Context) error {
	s := h.server.Load()
	_, err := s.createBackup(ctx, s.writeFullBackup)
	return err
}

// BackUpBehindAnother does the work of Backup while another backup has the slot.
func (h *Health) BackUpBehindAnother(ctx context.Context, timeout time.Duration) error {
	s := h.server.Load()
	release, err := s.acquireBackupSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err = s.createBackupBeforeDeadline(ctx)
	return err
}
