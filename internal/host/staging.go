package host

import (
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/stagedcopy"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

func (d *daemon) newStagingClient() *staging.Client {
	return staging.NewClient(staging.ClientConfig{
		TLS:          d.credentials.NewClientConfig(pki.RoleServer),
		GetHostCount: func() uint64 { return d.data.GetPeerCount() }, GetPublicationCount: d.backlog.GetRunningCount,
	})
}

// mayBeStaged is called by the data path, which runs before d.keeper is set. d.mounts is set after d.keeper.
func (d *daemon) mayBeStaged(id pack.ID) bool {
	return d.mounts.Load() != nil && d.keeper.MayBeStaged(id)
}

// addStagedPacks returns an upstream that reads this host's copies first, and the servers for a pack that has none.
func (d *daemon) addStagedPacks(stored cache.Upstream) cache.Upstream {
	recent := staging.NewRecentUpstream(stored, d.staging.GetRecent, func() uint64 { return d.data.GetStoreProgress() })
	return d.copies.NewUpstream(
		staging.Upstream{Base: recent, MayBeStaged: d.mayBeStaged, GetStaged: d.staging.GetStaged})
}

func (d *daemon) newCopier(keeper *lease.Keeper) *stagedcopy.Copier {
	source := staging.Upstream{Base: d.data.Peers, GetStaged: d.staging.GetRecent}
	return stagedcopy.NewCopier(stagedcopy.Config{
		Directory: d.copies, Cache: d.data.Disk, FetchStaged: source.FetchWhole, CheckCopies: d.control.CheckCopies,
		FetchRecent: d.staging.GetRecent, StageAgain: d.stageAgain, HasFencedMount: keeper.HasFencedLease,
		Logger: d.logger,
	})
}

func (d *daemon) openRetainer() error {
	directory, err := stagedcopy.OpenDirectory(filepath.Join(d.config.DataDirectory, "retained-packs"))
	d.retainer = stagedcopy.NewRetainer(stagedcopy.RetainerConfig{
		Directory: directory, CheckCopies: d.control.CheckCopies, StageAgain: d.stageAgain, Logger: d.logger,
	})
	return err
}

// newLossChecker returns a checker that accepts a pack on the servers or in the store.
func (d *daemon) newLossChecker() *verify.LossChecker {
	mayBeStaged := func(id pack.ID) bool { return d.copies.HasCopy(id) || d.mayBeStaged(id) }
	stored := staging.Upstream{Base: d.data.StoreUpstream, MayBeStaged: mayBeStaged, GetStaged: d.staging.GetStaged}
	return verify.NewLossChecker(d.data.Reader, stored, d.data.GetStoreProgress)
}

// setFlushBases saves bases, without which a restart in a control outage could not find some packs.
// It keeps the earlier ones, since a restored catalog lacks those of the history that a fenced mount still reads.
func (d *daemon) setFlushBases(bases []uint64) error {
	bases = slices.Concat(bases, d.host.Get().FlushBases)
	slices.Sort(bases)
	bases = slices.Compact(bases)
	d.data.Packs.SetFlushBases(bases)
	return d.host.SetFlushBases(bases)
}
