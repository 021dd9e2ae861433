// Package snapshottest keeps packs in memory and describes snapshots as maps, for tests.
package snapshottest

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Packs is a pack.Source in memory. The zero value is empty and ready.
type Packs struct {
	packs sync.Map
	// ReadCount counts the calls of Read and Reread.
	ReadCount atomic.Int64
}

// GetWriterConfig returns a configuration that uploads into p.
func (p *Packs) GetWriterConfig() pack.WriterConfig {
	upload := func(_ context.Context, id pack.ID, data []byte) error {
		p.packs.Store(id, data)
		return nil
	}
	return pack.WriterConfig{Workspace: 1, Epoch: 1, Attempt: 1, Upload: upload}
}

// GetPack returns the bytes of a pack, which a test may corrupt, or nil.
func (p *Packs) GetPack(id pack.ID) []byte {
	value, _ := p.packs.Load(id)
	data, _ := value.([]byte)
	return data
}

// Delete removes a pack.
func (p *Packs) Delete(id pack.ID) { p.packs.Delete(id) }

// Read implements pack.Source.
func (p *Packs) Read(_ context.Context, extent pack.Extent) ([]byte, error) {
	p.ReadCount.Add(1)
	data := p.GetPack(extent.Pack)
	if data == nil {
		return nil, errcode.NotFound.Errorf("pack %s does not exist", extent.Pack)
	}
	if int(extent.End()) > len(data) {
		return nil, errcode.Corrupt.Errorf("%s passes the end of the pack", extent)
	}
	return data[extent.Offset:extent.End()], nil
}

// Reread implements pack.Source.
func (p *Packs) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return p.Read(ctx, extent)
}

// Prefetch implements pack.Source.
func (p *Packs) Prefetch(...pack.Extent) {}
