package host

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/api"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/deadline"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/read/datapath"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/host/search"
	"github.com/nuvola-labs/tine/internal/host/stagedcopy"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

// daemon holds the parts of a worker process, and connects them.
type daemon struct {
	config      Config
	logger      *slog.Logger
	credentials *pki.Credentials
	worker      *supervisor.Worker
	registry    *prometheus.Registry
	lifetime    context.Context // It ends when the worker stops.
	stop        context.CancelCauseFunc

	backlog checkpoint.Backlog
	// missingPacks passes a renewal's list to runMissingPackStaging.
	missingPacks chan []*controlv1.Pack

	// openDataPath sets these.
	records record.Store
	host    *record.HostState
	data    *datapath.Path
	staging *staging.Client
	copies  *stagedcopy.Directory
	// unsavedPeerLists holds the latest list that runPeerListSaver has not taken.
	unsavedPeerLists chan record.PeerList

	// openState sets these. The heartbeat reads mounts meanwhile.
	requests, jobRequests *requestlog.Log
	keeper                *lease.Keeper
	control               *control.Client
	unconfirmed           *unconfirmed.Packs
	hedger                *staging.Hedger
	copier                *stagedcopy.Copier
	retainer              *stagedcopy.Retainer
	search                *search.Service
	layers                *layer.Manager
	service               *api.Service
	mounts                atomic.Pointer[mount.Manager]
}

// openDataPath opens what serves reads, which may overlap with the previous worker.
func (d *daemon) openDataPath() error {
	records, host, err := record.Open(d.config.DataDirectory, d.credentials.Identity().ClusterID)
	if err != nil {
		return err
	}
	d.records = records
	d.host = record.NewHostState(records, host)
	d.registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		d.credentials.NewExpiryCollector(),
	)
	d.staging = d.newStagingClient()
	d.copies, err = stagedcopy.OpenDirectory(filepath.Join(d.config.DataDirectory, "staged-packs"))
	if err != nil {
		return err
	}
	savedPeers, removedNames := d.loadPeerList()
	d.unsavedPeerLists = make(chan record.PeerList, 1)
	d.data, err = datapath.Open(datapath.Config{
		HostID: host.ID, Credentials: d.credentials, Store: d.config.Store,
		CacheDirectory: filepath.Join(d.config.DataDirectory, "cache"), CacheBytes: d.config.CacheBytes,
		MaxFollowedBytes: d.config.MaxFollowedBytes,
		Views:            records.GetViews(),
		FlushBases:       host.FlushBases, AddStagedPacks: d.addStagedPacks,
		SavedPeers: savedPeers, RemovedNames: removedNames,
		Connection: d.worker.Connection, PeerListener: d.worker.Listeners[peerListenerName],
		Logger: d.logger, Registerer: d.registry,
	})
	return err
}

// openState opens what only one worker may have open at a time.
func (d *daemon) openState(ctx context.Context) error {
	if err := d.openRequestLogs(); err != nil {
		return err
	}
	catalog, err := d.openCatalog()
	if err != nil {
		return err
	}
	d.keeper = catalog.Keeper
	if err := d.openUnconfirmedPacks(); err != nil {
		return err
	}
	if err := d.openRetainer(); err != nil {
		return err
	}
	d.search = search.NewService(ctx, search.Config{
		Directory: filepath.Join(d.config.DataDirectory, "search"), MaxBytes: d.config.CacheBytes / 4,
		Reader: d.data.Reader, IsIdle: new(processors.IdleMeter).IsIdle, Logger: d.logger,
	})
	d.layers, err = d.openLayers(ctx)
	if err != nil {
		return err
	}
	builds := checkpoint.NewBuildBudget(d.data.GetStoreProgress)
	d.registerMetrics(builds)
	d.hedger = staging.NewHedger(staging.HedgerConfig{
		GetBundlePlan: d.staging.GetBundlePlan,
		Stager:        d.staging, RecordStored: d.control.RecordStored, Registerer: d.registry,
	})
	publisher := d.newPublisher(builds)
	reuseChecker := verify.NewReuseChecker(d.data, d.control.FindSuspectPacks, d.logger)
	hostName := d.credentials.Identity().Name
	imports := importer.New(importer.Config{
		HostID: d.host.Get().ID, Catalog: catalog, Publisher: publisher, Budget: builds,
		Reader: d.data.Reader, ReuseChecker: reuseChecker, Lower: d.data.Lower, Logger: d.logger,
	})
	mounts := mount.NewManager(ctx, mount.Config{
		HostName:       hostName,
		MountDirectory: d.config.MountDirectory,
		SealedPath:     d.config.getRuntimePath(sealedFileName),
		MaxLayerBytes:  d.config.MaxLayerBytes,
		MaxMountCount:  d.config.MaxMountCount,
		Records:        d.records,
		Notes:          d.requests,
		Leases:         d.keeper,
		Catalog:        catalog,
		Publisher:      verify.NewReferenceCheckingPublisher(publisher, reuseChecker),
		Importer:       imports,
		Layers:         mount.NewLayers(d.layers),
		Lower:          d.data.Lower,
		Reader:         d.data.Reader,
		LossChecker:    d.newLossChecker(),
		ProbeStore:     d.data.Store.Verify,
		ObserveMount:   d.observeMount,
		StartJob:       d.data.Profiles.StartJob,
		Worker:         d.worker,
		IsDraining:     func() bool { return d.host.Get().IsDraining },
		CheckStore:     d.data.Store.GetRejection,
		ServeJob: func(scope mount.Scope, listener net.Listener) func() {
			return d.service.ServeJob(scope, listener)
		},
		Logger:     d.logger,
		Registerer: d.registry,
	})
	d.mounts.Store(mounts)
	d.service = api.NewService(api.Config{
		HostName: hostName, Version: d.config.Version,
		WorkerPath: cmp.Or(d.worker.InstalledPath, d.config.WorkerCommand[0]),
		Host:       d.host, Worker: d.worker, Keeper: d.keeper, Catalog: catalog,
		Requests: d.requests, JobRequests: d.jobRequests, Staging: d.staging,
		Audit: audit.New(filepath.Join(d.config.DataDirectory, audit.FileName), d.logger),
		Data:  d.data, Mounts: mounts, Importer: imports, Search: d.search, Logger: d.logger, Registerer: d.registry,
	})
	defer d.worker.ReleaseUntakenListeners()
	return mounts.Recover(ctx)
}

// maxJobRequestBytes bounds the log of the calls on control sockets. It holds more than half a million.
const maxJobRequestBytes = 256 << 20

func (d *daemon) openRequestLogs() error {
	ring, err := requestlog.OpenRing(filepath.Join(d.config.DataDirectory, "requests"))
	if err != nil {
		return err
	}
	d.requests, err = requestlog.Open(requestlog.Config{
		Directory: filepath.Join(d.config.DataDirectory, "operator-requests"), Ring: ring,
	})
	if err != nil {
		return err
	}
	stages, err := d.records.ListMounts()
	if err != nil {
		return err
	}
	if err := d.requests.CancelRemovals(func(id string) bool { return stages[id].HasPath() }); err != nil {
		d.logger.Warn("cannot record that an interrupted unmount has not committed", "error", err)
	}
	d.jobRequests, err = requestlog.Open(requestlog.Config{
		Directory: filepath.Join(d.config.DataDirectory, "job-requests"), Ring: ring, MaxBytes: maxJobRequestBytes,
	})
	return err
}

// newPublisher assembles the checkpoint pipeline, from the store upward.
func (d *daemon) newPublisher(builds *checkpoint.Budget) checkpoint.Publisher {
	uploader := checkpoint.NewStoreUploader(d.data.Store, d.credentials.Identity().ClusterID)
	uploader = checkpoint.NewConfirmingUploader(uploader, d.unconfirmed)
	uploader = checkpoint.NewQueueingUploader(uploader, d.data.GetStoreProgress)
	uploader = checkpoint.NewStagingUploader(uploader, d.hedger, d.data.Peers.IsResident)
	uploader = checkpoint.NewFailpointUploader(uploader)
	uploader = checkpoint.NewCachingUploader(uploader, d.data.Disk, d.retainer.RetainPack)
	uploader = checkpoint.NewWriteThroughUploader(uploader, d.data.Peers)
	builder := checkpoint.NewBuilder(d.data.Reader, builds, uploader, d.hedger.IsStoreLate)
	builder = checkpoint.NewBundlingBuilder(builder, d.hedger.ChooseBundle, d.data.Peers.IsResident)
	builder = checkpoint.NewMergeSkippingBuilder(builder, d.data.Peers.IsResident)
	builder = checkpoint.NewClaimingBuilder(builder, d.control.ClaimStore)
	d.backlog.IsOverloaded = d.staging.IsOverloaded
	publisher := checkpoint.NewSheddingPublisher(checkpoint.NewPublisher(builder, d.data.Reader, d.keeper), &d.backlog)
	return announcingPublisher{publisher, d.data.Profiles}
}

func (d *daemon) openCatalog() (*checkpoint.Catalog, error) {
	client, err := control.NewClient(control.Config{
		Servers: d.config.Servers, TLS: d.credentials.NewClientConfig(pki.RoleServer),
		Logger: d.logger, Registerer: d.registry,
	})
	if err != nil {
		return nil, err
	}
	peerAddress, err := getPeerAddress(&d.config, d.worker.Listeners[peerListenerName])
	if err != nil {
		return nil, err
	}
	d.control = client
	instanceID, err := getInstanceID(d.config.DataDirectory)
	if err != nil {
		return nil, err
	}
	deadlinePath := d.config.getRuntimePath(deadlineFileName)
	saved := record.LoadDeadline(deadlinePath)
	keeper := lease.NewKeeper(lease.Config{
		Service: client, HostID: d.host.Get().ID, InstanceID: instanceID, PeerAddress: peerAddress,
		OriginalDirectory: d.detectLocalClone(),
		Deadline:          lease.Instant(saved.SinceBoot), Grace: saved.Grace, CallTimeout: call.ControlTimeout,
		OnChange: func() { d.mounts.Load().ReportLeaseChange() },
		OnPeers: func(peers []*controlv1.Peer, removedNames []string) {
			client.SetHostCount(len(peers))
			d.setPeers(peers, removedNames)
		},
		OnStoreState: d.setStoreState, OnStagingServers: d.staging.SetServers, SaveFlushBases: d.setFlushBases,
		OnMissingPacks: d.queueMissingPacks, ListLastMountIDs: d.records.ListLastMountIDs,
		OnRenewal: func(extended lease.Instant, grace time.Duration) {
			// If this fails, the next worker only turns mounts read-only sooner than it must.
			_ = record.SaveDeadline(deadlinePath, record.Deadline{SinceBoot: time.Duration(extended), Grace: grace})
		},
		Logger: d.logger,
	})
	d.copier = d.newCopier(keeper)
	return &checkpoint.Catalog{Keeper: keeper, Control: client, CopyPacks: d.copier.CopyPacks}, nil
}

func (d *daemon) openLayers(ctx context.Context) (*layer.Manager, error) {
	hasMounts, err := d.records.CheckLayerDirectory(d.config.getLayerDirectory())
	if err != nil {
		return nil, err
	}
	deadlineDirectory := d.config.getDeadlineDirectory()
	if !d.config.UsesBPFDeadline {
		// No renewal would extend the deadlines that a crashed daemon with the other setting has left.
		if err := deadline.Uninstall(deadlineDirectory); err != nil {
			return nil, err
		}
		deadlineDirectory = ""
	}
	return layer.NewManager(ctx, layer.Config{
		Directory: d.config.getLayerDirectory(), MustExist: hasMounts, CapacityBytes: d.config.MaxLayerBytes,
		MaxHeadroomBytes: d.config.MaxLayerHeadroomBytes, InodeCount: d.config.MaxLayerInodeCount,
		DeadlineDirectory: deadlineDirectory, RegistryDirectory: d.config.getRegistryDirectory(),
		ReportFailure: d.stop, // The next worker recovers the filesystem.
		ReclaimSpace:  d.reclaimSpace,
		Logger:        d.logger, Registerer: d.registry,
	})
}

func (d *daemon) observeMount(root tree.Entry, isFork bool) {
	d.search.ObserveMount()
	d.data.ObserveMount(root, isFork)
}

// reclaimSpace evicts the cache first, since a search index costs more to replace.
func (d *daemon) reclaimSpace(byteCount int64) {
	if missingBytes := byteCount - d.data.Disk.Free(byteCount); missingBytes > 0 {
		d.search.Free(missingBytes)
	}
}
