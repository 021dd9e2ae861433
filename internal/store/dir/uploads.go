package dir

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/store"
)

// A temporary file is named KEY~RANDOM, with each "/" of the key replaced by "+". Neither character occurs in a key.
const (
	uploadDirectory = ".uploads"
	idSeparator     = "~"
	// maxNamedKeyLength keeps the file name within NAME_MAX. ListUploads omits longer keys, and Open cleans them up.
	maxNamedKeyLength = 220
)

// createUpload returns a new temporary file with an exclusive lock, which shows that its writer is alive.
func (s *Store) createUpload(key string) (*os.File, error) {
	// The shared lock keeps removeAbandonedUploads from seeing the file before it is locked.
	directory, err := openLocked(s.getPath(uploadDirectory), os.O_RDONLY, syscall.LOCK_SH)
	if err != nil {
		return nil, err
	}
	defer func() { _ = directory.Close() }()
	if len(key) > maxNamedKeyLength {
		key = ""
	}
	name := strings.ReplaceAll(key, "/", "+") + idSeparator + rand.Text()
	return openLocked(filepath.Join(directory.Name(), name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, syscall.LOCK_EX)
}

// removeAbandonedUploads removes the temporary files that no process has locked.
func (s *Store) removeAbandonedUploads() error {
	directory, err := openLocked(s.getPath(uploadDirectory), os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil // A paused writer must not block start-up. The next Open or AbortUpload cleans up.
	} else if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	names, err := directory.Readdirnames(0)
	for _, name := range names {
		file, lockErr := openLocked(filepath.Join(directory.Name(), name), os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB)
		if lockErr == nil {
			_ = os.Remove(file.Name()) // Its writer may have renamed it since the listing.
			_ = file.Close()
		}
	}
	return err
}

func openLocked(filePath string, flags, lockOperation int) (*os.File, error) {
	file, err := os.OpenFile(filePath, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := fd.Retry(func() error { return syscall.Flock(int(file.Fd()), lockOperation) }); err != nil {
		_ = file.Close()
		return nil, &fs.PathError{Op: "flock", Path: filePath, Err: err}
	}
	return file, nil
}

// ListUploads implements store.Store.
func (s *Store) ListUploads(ctx context.Context, prefix string) iter.Seq2[store.Upload, error] {
	return func(yield func(store.Upload, error) bool) {
		if err := store.CheckPrefix(prefix); err != nil {
			yield(store.Upload{}, err)
			return
		}
		entries, err := os.ReadDir(s.getPath(uploadDirectory))
		err = errors.Join(err, ctx.Err())
		if err != nil {
			yield(store.Upload{}, classifyError("list uploads", prefix, err))
			return
		}
		for _, entry := range entries {
			escapedKey, _, _ := strings.Cut(entry.Name(), idSeparator)
			key := strings.ReplaceAll(escapedKey, "+", "/")
			info, err := entry.Info()
			if err != nil || key == "" || !strings.HasPrefix(key, prefix) {
				continue
			}
			if !yield(store.Upload{Key: key, ID: entry.Name(), StartedAt: info.ModTime()}, nil) {
				return
			}
		}
	}
}

// AbortUpload implements store.Store.
func (s *Store) AbortUpload(_ context.Context, upload store.Upload) error {
	if strings.Contains(upload.ID, "/") || !strings.Contains(upload.ID, idSeparator) {
		return errcode.InvalidArgument.Errorf("upload id %q did not come from ListUploads", upload.ID)
	}
	if err := os.Remove(filepath.Join(s.root, uploadDirectory, upload.ID)); !errors.Is(err, fs.ErrNotExist) {
		return classifyError("abort upload", upload.Key, err)
	}
	return nil
}
