// Package layer keeps the local changes of each mount: a directory on a journaled ext4 filesystem, under a kernel
// overlay. It knows nothing of leases or the network, and the overlay's lower directory is only a path to it.
package layer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/deadline"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

// DefaultCapacityBytes is the default of Config.CapacityBytes.
const DefaultCapacityBytes = 64 << 30

const (
	minCapacityBytes = 1 << 30
	minHeadroomBytes = 64 << 20
	minInodeCount    = 16384
	// maxDefaultInodeCount bounds the default of Config.InodeCount.
	maxDefaultInodeCount = 4 << 20
	// extraNameCount is the number of names that a capture accepts beyond Config.InodeCount.
	extraNameCount = 4 << 20
)

var idPattern = lazyregexp.New(`^[A-Za-z0-9_-]{1,64}$`)

// Config configures a Manager. Only Directory is required.
type Config struct {
	// Directory holds the layers. It belongs to one Manager at a time.
	Directory string
	// MustExist makes NewManager fail if Directory has no filesystem of layers, instead of creating an empty one.
	MustExist bool
	// CapacityBytes and InodeCount limit each layer. With 0, InodeCount is half of the inodes of all layers.
	CapacityBytes, InodeCount int64
	// MaxHeadroomBytes bounds the space that an image allocates ahead of its use. With 0 it follows the disk.
	MaxHeadroomBytes int64
	// ReclaimSpace asks other users of Directory's filesystem to free byteCount bytes, before writers get ENOSPC.
	ReclaimSpace func(byteCount int64)
	// DeadlineDirectory, if set, is where the BPF programs of Layer.SetDeadline are pinned. It belongs to the Manager.
	// NewManager fails if it cannot load them.
	DeadlineDirectory string
	// RegistryDirectory, if set, is where the overlay.Registry is pinned, for an Enforcer and the next Manager.
	RegistryDirectory string
	// ReportFailure is called, repeatedly, once a volume has failed. The next Manager recovers it.
	ReportFailure func(error)
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
	// holdTimeout ends the pause of a capture that hangs. Only tests set it.
	holdTimeout time.Duration
}

func (c *Config) applyDefaults() (err error) {
	c.CapacityBytes = cmp.Or(c.CapacityBytes, DefaultCapacityBytes)
	c.MaxHeadroomBytes = cmp.Or(c.MaxHeadroomBytes, math.MaxInt64)
	c.holdTimeout = cmp.Or(c.holdTimeout, maxHoldDuration)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.ReclaimSpace == nil {
		c.ReclaimSpace = func(int64) {}
	}
	if c.ReportFailure == nil {
		c.ReportFailure = func(error) {}
	}
	switch {
	case c.Directory == "" || c.CapacityBytes < minCapacityBytes:
		return errcode.InvalidArgument.Errorf(
			"layer directory %q, capacity %d: expected a directory and at least %d bytes",
			c.Directory, c.CapacityBytes, minCapacityBytes,
		)
	case c.MaxHeadroomBytes < minHeadroomBytes:
		return errcode.InvalidArgument.Errorf("layer headroom of %d bytes: expected 0 or at least %d",
			c.MaxHeadroomBytes, minHeadroomBytes)
	case c.InodeCount != 0 && c.InodeCount < minInodeCount:
		return errcode.InvalidArgument.Errorf(
			"layer inode count %d: expected 0 or at least %d", c.InodeCount, minInodeCount,
		)
	case os.Geteuid() != 0:
		return errcode.PermissionDenied.Errorf(
			"layers need loop devices and overlay mounts, and user %d is not root; run the host daemon as root",
			os.Geteuid(),
		)
	}
	c.Directory, err = filepath.Abs(c.Directory)
	return err
}

// Manager creates and opens the layers of one host. It is safe for concurrent use.
//
// An ID is absent from layers, being opened (nil) or open, so that at most one Layer exists for it. mutex guards only
// layers and ownImages, and no other lock of this package is taken while it is held.
type Manager struct {
	config   Config
	metrics  *metrics
	features features
	// shared holds every layer without MaxBytes. legacy holds the images of release 0.1.0, and is usually nil.
	shared, legacy *image
	// isExternal is true in Enforcer.SetAllReadOnly, which must wait neither for the lower filesystem nor for the lock
	// of sysfs.
	isExternal bool
	// hasPinnedDeadlines is true in Enforcer.SetAllReadOnly if a Manager has left its BPF programs.
	hasPinnedDeadlines bool
	// switchErr is a failure of a layer's task during Enforcer.SetAllReadOnly.
	switchErr atomic.Pointer[error]
	// group is nil if the kernel does not report changes through an overlay.
	group *watch.Group
	gate  gate.Gate
	// deadlines is nil without the BPF programs.
	deadlines *deadline.Table
	// registry has every overlay that may be writable.
	registry *overlay.Registry
	// ownerLink is nil until shared is open, and in Enforcer.SetAllReadOnly.
	ownerLink *overlay.OwnerLink
	// startupMounts are the overlays that existed before this Manager.
	startupMounts *overlay.Table
	// leftMounted has the IDs of the layers that this Manager closed while they had an overlay.
	leftMounted sync.Map
	// flagSearchMutex lets one call of clearUnmarkedFlags run at a time. It precedes the locks of a Layer.
	flagSearchMutex sync.Mutex
	// spoolMemory is capture.Config.SpoolMemory.
	spoolMemory  *semaphore.Weighted
	allocator    allocator
	usageLimiter usageLimiter

	// lifetime ends at Close, which waits first for loops and then for background.
	lifetime          context.Context
	cancel            context.CancelFunc
	loops, background sync.WaitGroup

	mutex sync.Mutex
	// layers has the open layers, and nil for one that is being opened.
	layers    map[string]*Layer
	ownImages map[string]*image
}

func newManager(ctx context.Context, config Config) (m *Manager, err error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	m = &Manager{config: config, metrics: newMetrics(config.Registerer), layers: map[string]*Layer{}}
	m.ownImages = map[string]*image{}
	m.spoolMemory = semaphore.NewWeighted(volume.GetMemoryBytes() / 8)
	m.allocator.manager = m
	m.allocator.signal = make(chan struct{}, 1)
	m.usageLimiter.manager = m
	m.lifetime, m.cancel = context.WithCancel(context.WithoutCancel(ctx))
	m.startupMounts, err = overlay.ReadTable()
	return m, err
}

// NewManager checks the kernel's features, and recovers Directory after a crash or a failure of its filesystem.
func NewManager(ctx context.Context, config Config) (*Manager, error) {
	m, err := newManager(ctx, config)
	if err != nil {
		return nil, err
	}
	err = m.recoverStaging()
	if err == nil {
		err = m.probeKernel(ctx)
	}
	if err == nil {
		err = m.openDirectory(ctx)
	}
	if err == nil {
		err = m.openRegistry()
	}
	if err == nil {
		m.ownerLink, err = overlay.CreateOwnerLink(m.shared.GetIdentity())
	}
	if err == nil {
		err = m.openDeadlines()
	}
	if err != nil {
		return nil, errors.Join(err, m.closeResources())
	}
	m.loops.Go(func() { repeat(m.lifetime, m.allocator.signal, m.allocator.resizeAll) })
	m.loops.Go(func() { repeat(m.lifetime, nil, m.usageLimiter.checkLayers) })
	m.loops.Go(func() { repeat(m.lifetime, nil, m.checkVolumes) })
	m.loops.Go(func() { repeat(m.lifetime, nil, m.checkLinkCounts) })
	return m, nil
}

// Close closes every open layer. Overlays stay mounted, for the next Manager to adopt.
func (m *Manager) Close() error {
	m.cancel()
	m.loops.Wait()
	var closers sync.WaitGroup
	for _, layer := range m.listOpenLayers() {
		closers.Go(layer.Close)
	}
	closers.Wait()
	m.background.Wait()
	m.releaseHeadroom()
	return m.closeResources()
}

func (m *Manager) closeResources() (err error) {
	m.cancel()
	m.background.Wait()
	if m.group != nil {
		err = m.group.Close()
	}
	if m.ownerLink != nil {
		m.ownerLink.Close()
	}
	if m.features.needsStaging {
		m.unmountStaging()
	}
	if m.deadlines != nil {
		err = errors.Join(err, m.deadlines.Close())
	}
	err = errors.Join(err, m.closeRegistry())
	for _, opened := range []*image{m.shared, m.legacy} {
		if opened != nil {
			opened.close()
		}
	}
	return err
}

// registerLayer calls open unless the layer is already open.
func (m *Manager) registerLayer(id string, open func() (*Layer, error)) (*Layer, error) {
	if !idPattern.MatchString(id) {
		return nil, errcode.InvalidArgument.Errorf("layer ID %q does not match %s", id, idPattern)
	}
	m.mutex.Lock()
	_, isOpen := m.layers[id]
	if !isOpen {
		m.layers[id] = nil
	}
	m.mutex.Unlock()
	if isOpen {
		return nil, errcode.AlreadyExists.Errorf("layer %s is already open", id)
	}
	layer, err := open()
	m.setLayer(id, layer)
	return layer, err
}

// setLayer records an open layer, or forgets id if layer is nil.
func (m *Manager) setLayer(id string, layer *Layer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.layers[id] = layer
	if layer == nil {
		delete(m.layers, id)
		delete(m.ownImages, id)
	} else if !layer.isShared() {
		m.ownImages[id] = layer.volume
	}
	m.metrics.openLayers.Set(float64(len(m.layers)))
	select {
	case m.allocator.signal <- struct{}{}:
	default:
	}
}

func (m *Manager) listOpenLayers() []*Layer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	layers := make([]*Layer, 0, len(m.layers))
	for _, layer := range m.layers {
		if layer != nil {
			layers = append(layers, layer)
		}
	}
	return layers
}

func (m *Manager) getLayerCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.layers)
}

// listOwnImages returns the volumes of the open layers that have one of their own.
func (m *Manager) listOwnImages() []*image {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.ownImages))
}
