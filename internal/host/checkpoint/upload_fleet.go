package checkpoint

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer"
)

type writeThroughUploader struct {
	base  Uploader
	peers *peer.Node
}

// NewWriteThroughUploader gives packs to the fleet's cache once base has uploaded them. An import waits for that, and
// writes as much as the fleet can keep. A checkpoint never waits, and writes only if its workspace is resident.
func NewWriteThroughUploader(base Uploader, peers *peer.Node) Uploader {
	return &writeThroughUploader{base: base, peers: peers}
}

func (u *writeThroughUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if err := u.base.Upload(ctx, p, id, data); err != nil {
		return err
	}
	switch {
	case p.writtenThroughBytes.Add(int64(len(data))) > u.peers.GetResidentCapacity():
	case p.GetSource() == SourceImport:
		// WriteThrough has a bound of its own, and counts as progress so that a slow peer cannot time the import out.
		ctx, cancel := p.Call.WithSharedProgress(ctx, func() uint64 { return uint64(time.Now().UnixNano()) })
		defer cancel()
		u.peers.WriteThrough(ctx, id, data)
	default:
		u.peers.WriteBehind(id, data)
	}
	return nil
}
