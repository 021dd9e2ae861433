// Package lastcopy keeps a mount from dropping files that were saved, but that the cluster has lost since: the store
// can lose a pack, and a restore of the catalog can lose a checkpoint. The layer then holds their last copy.
//
// Each call that removes saved files from a layer asks its Guard first. Once that has found a loss, the next checkpoint
// is a repair, which stores the whole layer again.
package lastcopy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Layer is the part of a layer.Layer that a Guard uses.
type Layer interface {
	HasUpperEntry(path string) (bool, error)
}

// Catalog is the part of a control.Client that a Guard uses.
type Catalog interface {
	ConfirmCheckpoint(
		ctx context.Context, request *controlv1.ConfirmCheckpointRequest,
	) (*controlv1.ConfirmCheckpointResponse, error)
}

// Config describes one mount, and how to reach the cluster.
type Config struct {
	Layer Layer
	// Base is the checkpoint beneath Layer, and BaseRoot its decoded root.
	Base          *controlv1.Checkpoint
	BaseRoot      *tree.Entry
	IsReadOnly    bool
	GetLeaseState func() lease.State

	Catalog Catalog
	Reader  *snapshot.Reader
	Checker *verify.LossChecker
	// ProbeStore returns nil if it can read the store's marker now.
	ProbeStore func(context.Context) error
}

// Guard is what one mount knows of the cluster's copy of its layer. Only IsPresumedSaved, RecordFailedScan and
// DescribeLostHead are safe for concurrent use.
type Guard struct {
	Config
	needsRepair bool
	// repair is the last checkpoint that has stored the whole layer again.
	repair publishedAttempt
	// checkedHead is the head of which the last check of an unmount has read all that it needed, or nil.
	checkedHead *controlv1.Checkpoint
	// isAwaitingStore is true from a check of an unmount that has not found every object, until one that has.
	isAwaitingStore atomic.Bool
	isScanned       atomic.Bool
	// unreadableSince is when the checks of an unmounted layer began to fail in a store that serves other requests, or
	// zero. nextCheckAt delays the next one.
	unreadableSince, nextCheckAt time.Time
	// uploads are the publications of uploadingCall, which has confirmed their packs.
	uploadingCall *call.Call
	uploads       []publishedAttempt
	// unmountCall is nil unless this worker has unmounted the layer.
	unmountCall *call.Call
}

// RecordUnmount precedes the commit of the unmount c, which has found the sealed layer saved.
func (g *Guard) RecordUnmount(c *call.Call) {
	g.unmountCall = c
	g.isScanned.Store(true)
}

// RecordFailedScan follows a scan of the unmounted layer that has not found it saved.
func (g *Guard) RecordFailedScan() { g.isScanned.Store(false) }

// IsPresumedSaved is true from an unmount by this worker until a check of the layer or its packs has failed.
func (g *Guard) IsPresumedSaved() bool { return g.isScanned.Load() && !g.isAwaitingStore.Load() }
