package hint

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// After a save, the next one waits for minSaveInterval, and for as long as the file takes at saveBytesPerSecond.
	minSaveInterval    = time.Second
	saveBytesPerSecond = 256 << 10
)

// File is a server's Board with its copy on disk. The copy is never synced, and a damaged one counts as empty.
type File struct {
	*Board
	path   string
	logger *slog.Logger
	// changed is closed once the Board differs from the copy.
	changed <-chan struct{}
}

// OpenFile loads the file at path, which need not exist. Call Run.
func OpenFile(path string, logger *slog.Logger) *File {
	f := &File{Board: NewBoard(), path: path, logger: logger}
	if err := f.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot load the saved hints; the hosts will send them again", "path", path, "error", err)
	}
	f.markLoaded()
	f.changed = f.Watch()
	return f
}

func (f *File) load() error {
	encoded, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	var saved controlv1.SavedHints
	if err := proto.Unmarshal(encoded, &saved); err != nil {
		return err
	}
	ageSeconds := max(time.Now().Unix()-saved.GetSavedAtUnixSeconds(), 0)
	for _, next := range saved.GetHints() {
		next.LifetimeSeconds = uint32(max(int64(next.GetLifetimeSeconds())-ageSeconds, 0))
	}
	f.merge(saved.GetHints())
	return nil
}

// Run saves the Board after its changes, and once more when ctx ends.
func (f *File) Run(ctx context.Context) {
	for {
		select {
		case <-f.changed:
		case <-ctx.Done():
			if !isClosed(f.changed) {
				return
			}
		}
		f.changed = f.Watch()
		byteCount, err := f.save()
		if err != nil {
			f.logger.Debug("cannot save the hints", "path", f.path, "error", err)
		}
		if ctx.Err() != nil {
			return
		}
		tick.Sleep(ctx, max(minSaveInterval, time.Duration(byteCount)*time.Second/saveBytesPerSecond))
	}
}

func (f *File) save() (byteCount int, err error) {
	saved := &controlv1.SavedHints{SavedAtUnixSeconds: time.Now().Unix()}
	f.mutex.Lock()
	for _, entry := range f.entries {
		saved.Hints = append(saved.Hints, entry.encode())
	}
	f.mutex.Unlock()
	encoded, err := proto.Marshal(saved)
	if err != nil {
		return 0, err
	}
	// A sync would delay those of the log, which shares the disk.
	temporaryPath := f.path + ".new"
	if err := os.WriteFile(temporaryPath, encoded, 0o600); err != nil {
		return len(encoded), errors.Join(err, os.Remove(temporaryPath))
	}
	return len(encoded), os.Rename(temporaryPath, f.path)
}
