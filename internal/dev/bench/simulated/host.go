// Package simulated stands in for host daemons in benchmarks of the control service.
//
// A simulated host runs the daemon's own lease.Keeper and control client over its own connections. It has no
// filesystem, cache or layer: a mount is a lease, and a checkpoint changes only the mtime of the snapshot's root.
package simulated

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lastcopy"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
)

// Service is the part of the control service that a Host calls.
type Service interface {
	lease.Service
	unconfirmed.Leader
	lastcopy.Catalog
	RecordStored(ctx context.Context, request *controlv1.RecordStoredRequest) (*controlv1.RecordStoredResponse, error)
}

// Config configures a Host. The callbacks may be nil.
type Config struct {
	ID      string
	Service Service
	// If Upload is nil, a pack is registered without existing, which no reader notices because no tree refers to it.
	Upload *UploadConfig
	// PackSize defaults to the constant of that name.
	PackSize int
	// OnRenewal reports the outcome of each renewal that began at start.
	OnRenewal func(start time.Time, err error)
	// OnWritable reports that the grace window had run out, and that the host's mounts may now be written again.
	OnWritable func()
}

// Host is a running simulated host. It offers no peer address, so real hosts never fetch from it.
type Host struct {
	config Config
	keeper *lease.Keeper
	// uploads is nil without Config.Upload.
	uploads *uploadPath
	backlog checkpoint.Backlog
	stop    func()
}

// StartHost starts renewing. Like a daemon with an empty data directory, it releases whatever its id held before.
func StartHost(config Config) (*Host, error) {
	h := &Host{config: config}
	if config.Upload != nil {
		var err error
		if h.uploads, err = newUploadPath(*config.Upload, config.Service, &h.backlog); err != nil {
			return nil, err
		}
		h.backlog.IsOverloaded = h.uploads.stager.IsOverloaded
	}
	var previousDeadline lease.Instant // The Keeper serializes the calls of OnRenewal.
	keeperConfig := lease.Config{
		Service: observedService{config.Service, config.OnRenewal}, HostID: config.ID, InstanceID: config.ID,
		OnRenewal: func(deadline lease.Instant, _ time.Duration) {
			if previousDeadline != 0 && lease.Now() > previousDeadline && config.OnWritable != nil {
				config.OnWritable()
			}
			previousDeadline = deadline
		},
	}
	ctx, cancel := context.WithCancel(context.Background())
	var services sync.WaitGroup
	if h.uploads != nil {
		h.uploads.start(ctx, &services, &keeperConfig)
	}
	h.keeper = lease.NewKeeper(keeperConfig)
	services.Go(func() { h.keeper.Run(ctx) })
	h.stop = func() {
		cancel()
		services.Wait()
	}
	return h, nil
}

// GetID returns the id under which the catalog lists the host.
func (h *Host) GetID() string { return h.config.ID }

// Stop ends the renewals, as a crash would. It may be called more than once.
func (h *Host) Stop() { h.stop() }

// WaitUntilConnected returns once the host has a session and its last renewal was acknowledged.
func (h *Host) WaitUntilConnected(ctx context.Context) error {
	for {
		err := h.keeper.GetStatus().Err
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(20 * time.Millisecond):
		}
	}
}

type observedService struct {
	lease.Service
	onRenewal func(start time.Time, err error)
}

func (s observedService) Renew(ctx context.Context, request *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	start := time.Now()
	response, err := s.Service.Renew(ctx, request)
	// Stop cancels a renewal, which says nothing about the service.
	if s.onRenewal != nil && !errors.Is(ctx.Err(), context.Canceled) {
		s.onRenewal(start, err)
	}
	return response, err
}
