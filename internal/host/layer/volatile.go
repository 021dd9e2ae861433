package layer

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// An overlay with overlay.Lower.IsVolatile syncs nothing, not even a copy-up. After an unclean stop a snapshot's file
// that the job has only renamed can then be empty, and no search can tell. Three rules keep such a layer out of every
// checkpoint:
//
//  1. The kernel creates overlay.VolatileDirectory before the overlay takes a write, and the volume's journal keeps
//     that order.
//  2. The directory is removed only after a sync of the volume, while the layer has no overlay.
//  3. Whenever a volume may have lost unsynced writes, markIfTorn fails each layer that has the directory for good,
//     before any layer is opened.
//
// A checkpoint does not depend on the overlay's syncs, because SyncCapture works on the volume.

// ErrTorn is in the result of CheckVolume for a layer that must never be saved.
var ErrTorn = errors.New("the host stopped uncleanly or its disk failed while the fork was volatile")

func isVolatile(root int) bool {
	return !errors.Is(unix.Faccessat(root, overlay.VolatileDirectory, unix.F_OK, 0), unix.ENOENT)
}

// markIfTorn applies rule 3 to the layer with the directory root.
func markIfTorn(root int, stored record) error {
	if !isVolatile(root) {
		return nil
	}
	stored.IsTorn = true
	stored.LostName = "" // The record has no room for both.
	stored.SuspectName = ""
	return writeRecord(root, stored)
}

// EndVolatility makes a layer whose overlay is gone as durable as any other.
func (l *Layer) EndVolatility() error { return l.useMount(l.endVolatility) }

// endVolatility precedes each new overlay, since the kernel rejects a layer that has overlay.VolatileDirectory.
func (l *Layer) endVolatility() error {
	if !isVolatile(l.root) {
		return nil
	}
	if err := errors.Join(l.volume.Sync(), l.volume.Check()); err != nil {
		return err
	}
	return os.RemoveAll(fd.GetPath(l.root) + "/" + overlay.VolatileDirectory)
}
