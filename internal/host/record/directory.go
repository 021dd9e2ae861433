package record

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Directory holds the files of the mounts' records. Unless a method says otherwise, a power loss can undo its effect
// on a file's content until Flush, and on the names until FlushNames.
type Directory interface {
	List() (names []string, err error)
	Read(name string) ([]byte, error)
	// Append and Overwrite create a missing file. A power loss can leave any part of data.
	Append(name string, data []byte) error
	Overwrite(name string, data []byte) error
	// Replace is atomic and durable.
	Replace(name string, data []byte) error
	Rename(oldName, newName string) error
	Remove(name string) error
	Flush(name string) error
	FlushNames() error
}

// localDirectory is the Directory in the data directory of store.
type localDirectory struct{ store Store }

func (d localDirectory) getPath(name string) string {
	return filepath.Join(d.store.getMountDirectory(), name)
}

func (d localDirectory) List() ([]string, error) { return fd.ReadNamesAt(unix.AT_FDCWD, d.getPath("")) }

func (d localDirectory) Read(name string) ([]byte, error) { return os.ReadFile(d.getPath(name)) }

func (d localDirectory) Append(name string, data []byte) error {
	file, err := os.OpenFile(d.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (d localDirectory) Overwrite(name string, data []byte) error {
	return overwriteFile(d.getPath(name), data)
}

func (d localDirectory) Replace(name string, data []byte) error {
	return fd.WriteDurably(d.getPath(name), data)
}

func (d localDirectory) Rename(oldName, newName string) error {
	return d.store.renameWithReserve(d.getPath(oldName), d.getPath(newName))
}

func (d localDirectory) Remove(name string) error { return os.Remove(d.getPath(name)) }

func (d localDirectory) Flush(name string) error {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d localDirectory) FlushNames() error { return fd.SyncDirectory(d.getPath("")) }
