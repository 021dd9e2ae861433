package dir

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/store"
)

// maxRenameAttempts bounds the retries when a concurrent Delete keeps removing the empty parent directory.
const maxRenameAttempts = 100

// Put implements store.Store.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	if err := store.CheckKey(key); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return classifyError("put", key, err)
	}
	return classifyError("put", key, s.runWithMarker(ctx, func() error { return s.writeObject(key, data) }))
}

func (s *Store) writeObject(key string, data []byte) error {
	file, err := s.createUpload(key)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // Releases the lock. Sync has reported any write error.
	_, err = file.Write(data)
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = s.renameUpload(file.Name(), key)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next Open removes it if this fails.
		return err
	}
	// Another writer may have created an ancestor and not synced it yet, so all of them are synced every time.
	for parent := path.Dir(key); ; parent = path.Dir(parent) {
		// A directory is missing only if the object has already been deleted again.
		err := fd.SyncDirectory(s.getPath(parent))
		if err != nil && (parent == "." || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		if parent == "." {
			return nil
		}
	}
}

func (s *Store) renameUpload(uploadPath, key string) error {
	err := os.Rename(uploadPath, s.getPath(key))
	for attempt := 0; attempt < maxRenameAttempts &&
		(errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)); attempt++ {
		if _, statErr := os.Stat(uploadPath); statErr != nil {
			return errors.New("the upload was aborted")
		}
		err = os.MkdirAll(s.getPath(path.Dir(key)), 0o700)
		if err == nil {
			err = os.Rename(uploadPath, s.getPath(key))
		}
	}
	return err
}

// createDirectories is os.MkdirAll, and makes each directory that it creates durable.
func createDirectories(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := createDirectories(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return fd.SyncDirectory(parent)
}
