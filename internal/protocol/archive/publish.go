package archive

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// ExtractWhole extracts input into directory, which is new or empty. The files appear only after the end of input, and
// an earlier failure leaves nothing.
func ExtractWhole(directory string, input io.Reader) (err error) {
	_, statErr := os.Lstat(directory)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	defer func() {
		if err != nil && statErr != nil {
			_ = os.Remove(directory) // It stays if it has other files.
		}
	}()
	partial, err := os.MkdirTemp(directory, ".tine-export-")
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(partial)
	if err == nil {
		err = errors.Join(Extract(root, input, func(int64) error { return nil }), root.Close())
	}
	if err == nil {
		_, err = io.Copy(io.Discard, input)
	}
	if err == nil {
		err = publishTree(partial, directory)
	}
	if err != nil {
		return errors.Join(err, removeTree(partial))
	}
	return nil
}

// publishTree replaces partial, a subdirectory of directory, with its entries, and passes on its mode and mtime.
func publishTree(partial, directory string) error {
	info, err := os.Lstat(partial)
	if err != nil {
		return err
	}
	if err := os.Chmod(partial, 0o700); err != nil {
		return err
	}
	if entries, err := os.ReadDir(directory); err != nil {
		return err
	} else if len(entries) != 1 {
		return errcode.AlreadyExists.Errorf("%q is not empty: choose a new or empty directory", directory)
	}
	entries, err := os.ReadDir(partial)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := moveEntry(filepath.Join(partial, entry.Name()), filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(partial), os.Chtimes(directory, info.ModTime(), info.ModTime()),
		os.Chmod(directory, info.Mode()&modeMask))
}

// moveEntry makes a directory writable for its move, which changes its entry "..".
func moveEntry(oldPath, newPath string) error {
	info, err := os.Lstat(oldPath)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return os.Rename(oldPath, newPath)
	}
	if err := errors.Join(os.Chmod(oldPath, 0o700), os.Rename(oldPath, newPath)); err != nil {
		return err
	}
	return os.Chmod(newPath, info.Mode()&modeMask)
}

// removeTree also removes read-only directories.
func removeTree(directory string) error {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700) // RemoveAll reports what remains.
		}
		return nil
	})
	return os.RemoveAll(directory)
}
