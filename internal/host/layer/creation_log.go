package layer

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// intentsDirectory, in the shared volume, has a hard link to counterName for each layer that is being created.
	intentsDirectory = "intents"
	// counterName holds a CreationIntent in counterAttribute, and is no valid layer ID.
	counterName      = ".counter"
	counterAttribute = "trusted.tine.counter"
	counterVersion   = 1
)

// CreationIntent is a position in a CreationLog. Its holder stores it durably outside the shared volume.
type CreationIntent struct {
	Version uint8 `json:"version"`
	// VolumeID is random, and Generation counts the logs that were opened on that volume.
	VolumeID   uint64 `json:"volume_id,string"`
	Generation uint64 `json:"generation"`
	Serial     uint64 `json:"serial"`
}

// CreationLog proves that a missing layer never had a durable write, though Create does not flush.
//
// Begin links a marker and then takes a serial. Finish raises the stored counter to that serial and unlinks the marker,
// before any job can write. The shared volume's journal keeps all of this in order with the jobs' writes. So after a
// crash, a layer was unused exactly if its marker exists or the counter is below its serial. A layer that was deleted
// meets neither condition. Another volume has another VolumeID, and a copy from before the log was opened has a lower
// Generation.
//
// mutex orders the counter's updates, and is held during the one flush that starts a generation.
type CreationLog struct {
	manager *Manager
	// recovered is the counter as this log found it, or zero.
	recovered CreationIntent

	mutex      sync.Mutex
	counter    CreationIntent
	lastSerial uint64
	isStarted  bool
}

// OpenCreationLog opens the log of the shared volume. Call it once.
func (m *Manager) OpenCreationLog() *CreationLog {
	log := &CreationLog{manager: m}
	data := make([]byte, binary.Size(log.recovered))
	if length, err := unix.Getxattr(log.getPath(counterName), counterAttribute, data); err == nil {
		_, _ = binary.Decode(data[:length], binary.LittleEndian, &log.recovered) // A short value leaves it zero.
	}
	log.counter = log.recovered
	if log.recovered.Version != counterVersion {
		log.recovered = CreationIntent{}
		log.counter = CreationIntent{Version: counterVersion}
		_ = binary.Read(rand.Reader, binary.LittleEndian, &log.counter.VolumeID) // rand.Reader never fails.
	}
	log.counter.Generation++
	log.lastSerial = log.counter.Serial
	m.background.Go(func() {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		_ = log.startGeneration() // Begin tries again, and reports the error.
	})
	return log
}

func (g *CreationLog) getPath(name string) string {
	return g.manager.shared.GetPath(intentsDirectory, name)
}

func (g *CreationLog) writeCounter(counter CreationIntent) error {
	data, _ := binary.Append(nil, binary.LittleEndian, counter) // The type has a fixed size.
	err := unix.Setxattr(g.getPath(counterName), counterAttribute, data, 0)
	if err == nil {
		g.counter = counter
	}
	return err
}

func (g *CreationLog) startGeneration() error {
	if g.isStarted {
		return nil
	}
	err := os.MkdirAll(g.getPath(""), 0o700)
	if err == nil {
		err = os.WriteFile(g.getPath(counterName), nil, 0o600)
	}
	if err == nil {
		err = cmp.Or(g.writeCounter(g.counter), g.manager.shared.Commit())
	}
	g.isStarted = err == nil
	return err
}

// Begin precedes the Create of layer id. Finish or Cancel must follow.
func (g *CreationLog) Begin(id string) (CreationIntent, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err := g.startGeneration()
	if err == nil {
		err = os.Link(g.getPath(counterName), g.getPath(id))
	}
	if err != nil {
		return CreationIntent{}, fmt.Errorf("create layer %s: %w", id, err)
	}
	g.lastSerial++
	intent := g.counter
	intent.Serial = g.lastSerial
	return intent, nil
}

// Finish must precede every write by a job to the open layer id, also after a restart. It flushes only for a layer
// that has a volume of its own, whose journal is not ordered with the log's.
func (g *CreationLog) Finish(id string, intent CreationIntent) error {
	if g.isFinished(id, intent) {
		return nil
	}
	g.manager.mutex.Lock()
	created := g.manager.layers[id]
	g.manager.mutex.Unlock()
	if created == nil {
		return errcode.NotFound.Errorf("layer %s is not open", id)
	}
	var err error
	if !created.isShared() {
		err = created.Sync(0)
	}
	if err == nil {
		err = g.raiseCounter(intent.Serial)
	}
	if err == nil {
		err = g.Cancel(id)
	}
	if err == nil && !created.isShared() {
		err = g.manager.shared.Commit()
	}
	if err != nil {
		return fmt.Errorf("record the creation of layer %s: %w", id, err)
	}
	return nil
}

// isFinished takes no lock for a recovered intent, so that recovery does not wait for the flush of startGeneration.
func (g *CreationLog) isFinished(id string, intent CreationIntent) bool {
	if intent.VolumeID != g.recovered.VolumeID || intent.Generation > g.recovered.Generation {
		return false
	}
	return !g.IsUnused(id, intent)
}

func (g *CreationLog) raiseCounter(serial uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.startGeneration(); err != nil || serial <= g.counter.Serial {
		return err
	}
	g.lastSerial = max(g.lastSerial, serial)
	raised := g.counter
	raised.Serial = serial
	return g.writeCounter(raised)
}

// IsUnused reports whether it is certain that layer id had no durable write when the log was opened.
func (g *CreationLog) IsUnused(id string, intent CreationIntent) bool {
	found := g.recovered
	if found.Version != counterVersion || intent.VolumeID != found.VolumeID || intent.Generation > found.Generation {
		return false
	}
	return intent.Serial > found.Serial || exists(g.getPath(id))
}

// Cancel deletes the marker of layer id, if there is one.
func (g *CreationLog) Cancel(id string) error {
	if err := os.Remove(g.getPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Prune cancels every intent that isStored rejects, and deletes its layer if that is empty.
// No Begin may be in progress.
func (g *CreationLog) Prune(isStored func(id string) bool) {
	names, _ := fd.ReadNamesAt(unix.AT_FDCWD, g.getPath("")) // It does not exist before the first generation.
	for _, name := range names {
		if name != counterName && !isStored(name) && g.deleteEmptyLayer(name) == nil {
			_ = g.Cancel(name) // The next start tries again.
		}
	}
}

// deleteEmptyLayer keeps a layer that has any file, or a volume of its own.
func (g *CreationLog) deleteEmptyLayer(id string) error {
	m := g.manager
	root, err := fd.OpenDirectory(m.shared.Root(), m.newLayer(id).path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer fd.Close(root)
	if !removeEmptyUpperDirectory(root) {
		return nil
	}
	return m.DeleteImage(id)
}
