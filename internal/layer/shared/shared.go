// Package shared is the rival layer design: a directory for each fork on one ext4 filesystem.
// It exists to be compared with a volume for each fork; see journal/layer-volume-or-shared-filesystem.md.
package shared

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/layer/capture"
	"github.com/nuvola-labs/tine/internal/layer/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// Filesystem holds all layers of a host.
type Filesystem struct {
	Volume         *volume.Volume
	SpoolDirectory string
	// freezeLock admits one freeze at a time, since a freeze is of the whole filesystem.
	freezeLock sync.Mutex
}

// Layer is one fork's directory.
type Layer struct {
	*capture.Tracker
	path      string
	directory *volume.Volume
	mount     *overlay.Mount
}

// Create makes a layer and mounts it on target.
func (f *Filesystem) Create(ctx context.Context, id, lowerPath string, target *os.File) (_ *Layer, err error) {
	layer := &Layer{path: filepath.Join(fd.GetPath(f.Volume.Root()), id)}
	if err := errors.Join(
		os.MkdirAll(filepath.Join(layer.path, overlay.UpperDirectory), 0o755),
		os.Mkdir(filepath.Join(layer.path, overlay.WorkDirectory), 0o700),
	); err != nil {
		return nil, err
	}
	if layer.directory, err = f.Volume.OpenSubdirectory(id); err != nil {
		return nil, err
	}
	layer.Tracker, err = capture.NewEmptyTracker(ctx, capture.Config{
		Volume: layer.directory, SpoolDirectory: f.SpoolDirectory, ReportFreeze: f.serializeFreeze,
		ReserveSpace: func(int64) {}, ObserveScan: func(bool, int64) {}, ObserveFreeze: func(time.Duration) {},
	})
	if err == nil {
		layer.mount, err = overlay.Upper{Volume: layer.directory}.Create("tine:"+id, lowerPath, false)
	}
	if err == nil {
		err = layer.mount.Attach(target)
	}
	return layer, err
}

func (f *Filesystem) serializeFreeze(frozen bool) error {
	if frozen {
		f.freezeLock.Lock()
	} else {
		f.freezeLock.Unlock()
	}
	return nil
}

// Sync makes the changed files at paths durable, with attempt. It avoids syncfs, which waits for every layer's data.
func (l *Layer) Sync(attempt uint64, paths []string) error {
	if err := os.WriteFile(filepath.Join(l.path, "attempt"), strconv.AppendUint(nil, attempt, 10), 0o600); err != nil {
		return err
	}
	var group errgroup.Group
	for _, path := range append(paths, "../attempt") {
		group.Go(func() error { return fd.SyncDirectory(filepath.Join(l.path, overlay.UpperDirectory, path)) })
	}
	return group.Wait()
}

// Destroy unmounts the layer and deletes its files.
func (l *Layer) Destroy() error {
	defer l.directory.Close()
	return errors.Join(l.mount.Detach(), os.RemoveAll(l.path))
}
