package host

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/staging"
)

func (d *daemon) newStagingClient() *staging.Client {
	return staging.NewClient(staging.ClientConfig{
		TLS:          d.credentials.NewClientConfig(pki.RoleServer),
		GetHostCount: func() uint64 { return d.data.GetPeerCount() },
	})
}

// mayBeStaged is called by the data path, which runs before d.keeper is set. d.mounts is set after d.keeper.
func (d *daemon) mayBeStaged(id pack.ID) bool {
	return d.mounts.Load() != nil && d.keeper.MayBeStaged(id)
}

// newLossChecker returns a checker that accepts a pack on the servers or in the store.
func (d *daemon) newLossChecker() *verify.LossChecker {
	stored := staging.Upstream{Base: d.data.StoreUpstream, MayBeStaged: d.mayBeStaged, GetStaged: d.staging.Get}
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
