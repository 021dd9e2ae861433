package simulated

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

// UploadConfig says how a host reaches the store and the servers' staging files.
type UploadConfig struct {
	ClusterID string
	// OpenStore returns a client with connections of its own, whose requests limiter admits.
	OpenStore func(limiter *limit.Limiter) (store.Store, error)
	// StagingTLS, if set, stages packs where the servers offer that.
	StagingTLS *tls.Config
	// HostCount is the size of the fleet.
	HostCount int
}

// uploadPath is the daemon's way to make a pack durable: its staging, or a PUT within the host's own limit, the
// read-back and the leader's confirmation.
type uploadPath struct {
	config   UploadConfig
	verifier *storeid.Verifier
	stager   *staging.Client
	hedger   *staging.Hedger
	uploader checkpoint.Uploader
}

func newUploadPath(config UploadConfig, service Service, backlog *checkpoint.Backlog) (*uploadPath, error) {
	limiter := limit.New(limit.Config{HostCount: config.HostCount})
	objects, err := config.OpenStore(limiter)
	if err != nil {
		return nil, err
	}
	p := &uploadPath{config: config, verifier: storeid.NewVerifier(objects, config.ClusterID, nil)}
	packs, err := unconfirmed.Open(unconfirmed.Config{
		ClusterID: config.ClusterID, Store: p.verifier, Leader: service,
		Limiter: limit.New(limit.Config{HostCount: config.HostCount}),
	})
	if err != nil {
		return nil, err
	}
	p.uploader = checkpoint.NewConfirmingUploader(checkpoint.NewStoreUploader(p.verifier, config.ClusterID), packs)
	p.uploader = checkpoint.NewQueueingUploader(p.uploader, limiter.GetProgressCount)
	p.stager = staging.NewClient(staging.ClientConfig{
		TLS: config.StagingTLS, GetHostCount: p.getHostCount, GetPublicationCount: backlog.GetRunningCount,
	})
	p.hedger = staging.NewHedger(staging.HedgerConfig{
		Stager: p.stager, GetBundlePlan: p.stager.GetBundlePlan, RecordStored: service.RecordStored,
	})
	return p, nil
}

func (p *uploadPath) getHostCount() uint64 { return uint64(p.config.HostCount) }

// start runs the path in services until ctx ends, and subscribes it to the renewals of keeperConfig.
func (p *uploadPath) start(ctx context.Context, services *sync.WaitGroup, keeperConfig *lease.Config) {
	keeperConfig.OnStoreState = func(storeID string, _ bool) { p.verifier.SetStoreID(storeID) }
	if p.config.StagingTLS != nil {
		keeperConfig.OnStagingServers = p.stager.SetServers
	}
	services.Go(func() { p.verifier.Run(ctx, storeid.RunConfig{GetHostCount: p.getHostCount}) })
	services.Go(func() { p.stager.Run(ctx) })
	services.Go(func() { p.hedger.Run(ctx) })
}

// uploadPack makes a random pack durable, unless p is nil. hedged is nil unless the pack may be staged.
func (p *uploadPath) uploadPack(
	ctx context.Context, attempt lease.Attempt, size int,
) (id pack.ID, hedged *staging.HedgedPack, err error) {
	id = pack.NewID(attempt.WorkspaceID, attempt.Epoch, attempt.Number)
	if p == nil {
		return id, nil, nil
	}
	if bundle, hasBundle := p.hedger.ChooseBundle(); hasBundle {
		id = pack.NewBundledID(attempt.WorkspaceID, attempt.Epoch, attempt.Number, bundle)
	}
	data := make([]byte, size)
	_, _ = rand.Read(data) // crypto/rand.Read never returns an error.
	put := func(ctx context.Context) error {
		return p.uploader.Upload(ctx, &checkpoint.Publication{Call: call.New(caller.Identity{})}, id, data)
	}
	if !p.hedger.CanStage(size) {
		return id, nil, put(ctx)
	}
	stageCtx, cancel := context.WithTimeout(ctx, call.DefaultIdleTimeout/2)
	defer cancel()
	if hedged = p.hedger.StageForBundle(stageCtx, id, data, put); hedged != nil {
		return id, hedged, nil
	}
	hedged, err = p.hedger.Upload(ctx, id, data, false, put)
	return id, hedged, err
}
