package requestlog

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// A slot of the ring is a serial number and the XXH64 of a key, both big-endian.
	ringSlotBytes = 16
	// ringRemovalSuffix follows the request id in the keys of an unmount or a discard.
	ringRemovalSuffix = "\x00remove"
)

// Ring is the request log of release 0.1.0. It holds only hashes, which cannot be converted to entries.
// So it is read beside the Log, which deletes it after Retention. A nil Ring is empty.
type Ring struct {
	path      string
	hashes    map[uint64]struct{}
	isRemoved atomic.Bool
}

// OpenRing returns nil if path does not exist.
func OpenRing(path string) (*Ring, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	ring := &Ring{path: path, hashes: map[uint64]struct{}{}}
	for ; len(data) >= ringSlotBytes; data = data[ringSlotBytes:] {
		ring.hashes[binary.BigEndian.Uint64(data[8:])] = struct{}{}
	}
	return ring, nil
}

func (r *Ring) contains(ringKey string) bool {
	if r == nil || r.isRemoved.Load() {
		return false
	}
	_, exists := r.hashes[xxhash.Sum64String(ringKey)]
	return exists
}

func (r *Ring) remove() {
	if r != nil && !r.isRemoved.Swap(true) {
		_ = os.Remove(r.path) // The next start tries again.
	}
}

// hasRemoved reports whether the request id has removed a mount. selected is the mount that it selects now, if any.
func (r *Ring) hasRemoved(id string, selected Target) (bool, error) {
	switch {
	case !r.contains(id) || r.contains(id+"\x00"+selected.MountID):
		return false, nil
	case selected.MountID == "":
		return r.contains(id + ringRemovalSuffix), nil
	case r.contains(id + ringRemovalSuffix + "\x00" + selected.Workspace):
		return true, nil
	default:
		return false, NewReuseError(id)
	}
}
