// Package dir stores objects as files in a local directory, which several processes may share.
//
// An object is the file at its key. Put writes a locked temporary file in the subdirectory .uploads, syncs it,
// renames it, and syncs every directory from its parent up to the root.
package dir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// Store implements store.Store.
type Store struct {
	root string
}

// Open creates the directory root if needed, and removes the temporary files of writers that crashed.
func Open(root string) (*Store, error) {
	absoluteRoot, err := filepath.Abs(root)
	if err != nil {
		return nil, classifyError("open", root, err)
	}
	s := &Store{root: absoluteRoot}
	if err := createDirectories(s.getPath(uploadDirectory)); err != nil {
		return nil, classifyError("open", root, err)
	}
	if err := s.removeAbandonedUploads(); err != nil {
		return nil, classifyError("open", root, err)
	}
	return s, nil
}

// Get implements store.Store.
func (s *Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := store.CheckRange(key, offset, length); err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, classifyError("get", key, err)
	}
	data, err := readRange(s.getPath(key), offset, length)
	if isMissing(err) {
		err = s.checkRoot()
		if err == nil {
			return nil, errcode.NotFound.Errorf("object %q is not in the store at %s", key, s.root)
		}
	}
	return data, classifyError("get", key, err)
}

// Delete implements store.Store. It is not synced: after a power loss an object may exist again.
func (s *Store) Delete(ctx context.Context, keys []string) error {
	if err := store.CheckKeys(keys); err != nil {
		return err
	}
	return classifyError("delete", s.root, s.runWithMarker(ctx, func() error { return s.deleteObjects(ctx, keys) }))
}

// runWithMarker calls write between two checks for the marker of ctx, since another filesystem may be mounted on the
// root at any time.
func (s *Store) runWithMarker(ctx context.Context, write func() error) error {
	key := store.GetMarker(ctx)
	if key == "" {
		return write()
	}
	if _, err := os.Stat(s.getPath(key)); err != nil {
		return fmt.Errorf("find the store's marker: %w", err)
	}
	if err := write(); err != nil {
		return err
	}
	if _, err := os.Stat(s.getPath(key)); err != nil {
		return fmt.Errorf("find the store's marker after a write: %w", err)
	}
	return nil
}

func (s *Store) deleteObjects(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := syscall.Unlink(s.getPath(key)); err != nil && !isMissing(err) {
			return fmt.Errorf("object %q: %w", key, err)
		}
		for parent := path.Dir(key); parent != "."; parent = path.Dir(parent) {
			if syscall.Rmdir(s.getPath(parent)) != nil {
				break
			}
		}
	}
	return s.checkRoot()
}

func (s *Store) getPath(key string) string { return filepath.Join(s.root, key) }

// checkRoot distinguishes a missing store, such as an unmounted disk, from a missing object.
func (s *Store) checkRoot() error {
	_, err := os.Stat(s.getPath(uploadDirectory))
	return err
}

func readRange(filePath string, offset, length int64) ([]byte, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, syscall.EISDIR
	}
	data := make([]byte, store.ClampLength(info.Size(), offset, length))
	if _, err := io.ReadFull(io.NewSectionReader(file, offset, int64(len(data))), data); err != nil {
		return nil, err
	}
	return data, nil
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR)
}

func classifyError(operation, subject string, err error) error {
	if err == nil {
		return nil
	}
	code := errcode.Classify(err)
	switch {
	case isMissing(err):
		return errcode.FailedPrecondition.Errorf(
			"directory store: %s %q: %w; check the store's path", operation, subject, err,
		)
	case code != errcode.NoSpace && code != errcode.PermissionDenied:
		code = errcode.Unavailable
	}
	return code.Errorf("directory store: %s %q: %w", operation, subject, err)
}
