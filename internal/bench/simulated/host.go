// Package simulated stands in for host daemons in benchmarks of the control service.
//
// A simulated host runs the daemon's own lease.Keeper and control client over its own connections. It has no
// filesystem, cache or layer: a mount is a lease, and a checkpoint changes only the mtime of the snapshot's root.
package simulated

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/staging"
)

// Service is the part of the control service that a Host calls.
type Service interface {
	lease.Service
	RecordStored(ctx context.Context, request *controlv1.RecordStoredRequest) (*controlv1.RecordStoredResponse, error)
}

// Config configures a Host. The callbacks may be nil.
type Config struct {
	ID      string
	Service Service
	// Upload stores a checkpoint's pack. If it is nil, the pack is registered without existing, which no reader notices
	// because no tree refers to it.
	Upload func(ctx context.Context, id pack.ID, data []byte) error
	// StagingTLS, if set, hedges Upload by staging where the servers offer that. HostCount is the size of the fleet.
	StagingTLS *tls.Config
	HostCount  uint64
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
	hedger *staging.Hedger
	stop   func()
}

// StartHost starts renewing. Like a daemon with an empty data directory, it releases whatever its id held before.
func StartHost(config Config) *Host {
	var previousDeadline lease.Instant // The Keeper serializes the calls of OnRenewal.
	stager := staging.NewClient(staging.ClientConfig{
		TLS: config.StagingTLS, GetHostCount: func() uint64 { return config.HostCount },
	})
	hedger := staging.NewHedger(staging.HedgerConfig{Stager: stager, RecordStored: config.Service.RecordStored})
	keeper := lease.NewKeeper(lease.Config{
		Service: observedService{config.Service, config.OnRenewal}, HostID: config.ID, InstanceID: config.ID,
		OnStagingServers: func(servers *controlv1.StagingServers) {
			if config.StagingTLS != nil {
				stager.SetServers(servers)
			}
		},
		OnRenewal: func(deadline lease.Instant, _ time.Duration) {
			if previousDeadline != 0 && lease.Now() > previousDeadline && config.OnWritable != nil {
				config.OnWritable()
			}
			previousDeadline = deadline
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var services sync.WaitGroup
	services.Go(func() { keeper.Run(ctx) })
	services.Go(func() { stager.Run(ctx) })
	services.Go(func() { hedger.Run(ctx) })
	return &Host{config: config, keeper: keeper, hedger: hedger, stop: func() {
		cancel()
		services.Wait()
	}}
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
