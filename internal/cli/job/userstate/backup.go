package userstate

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// backup is a directory at the top of a private one. It receives each of the host's files that the write-back removes
// or overwrites there, under its relative path.
type backup struct {
	// root is the host's private directory, at rootPath.
	root           int
	rootPath, name string
	exists         bool
}

// openDirectory returns the counterpart of the host's directory at path, which it creates if necessary.
func (b *backup) openDirectory(path string) (int, error) {
	if !b.exists {
		if err := unix.Mkdirat(b.root, b.name, 0o700); err != nil {
			return -1, err
		}
		b.exists = true
	}
	directory, err := fd.OpenBeneath(b.root, b.name)
	for name := range strings.SplitSeq(strings.TrimPrefix(path, b.rootPath), "/") {
		if err == nil && name != "" {
			parent := directory
			if err = unix.Mkdirat(parent, name, 0o700); err == nil || errors.Is(err, unix.EEXIST) {
				directory, err = fd.OpenBeneath(parent, name)
			}
			fd.Close(parent)
		}
	}
	return directory, err
}

// moveToBackup removes name, which had status and is no directory, from the host's directory parent.
func (w *WriteBack) moveToBackup(parent location, name string, status *unix.Stat_t) error {
	directory, err := parent.backup.openDirectory(parent.path)
	if err != nil {
		return err
	}
	defer fd.Close(directory)
	err = unix.Renameat(parent.host, name, directory, name)
	if errors.Is(err, unix.EXDEV) { // parent is in another btrfs subvolume, or has another project quota.
		w.keepsBackups = w.keepsBackups || parent.hasChanged
		return w.moveByCopy(parent, directory, name, status)
	} else if err != nil {
		return err
	}
	w.supersededInodes[status.Ino&layerInodeMask] = true
	if status.Nlink > 1 {
		w.unlinked[getFileID(status)] = true
	}
	moved, err := getStatus(directory, name)
	// The host may have written to the file, or replaced it, since status was read.
	isSame := err == nil && moved.Ino == status.Ino && moved.Mtim == status.Mtim
	w.keepsBackups = w.keepsBackups || parent.hasChanged || !isSame
	return nil
}

// moveByCopy moves the file or symlink name from the host's directory parent to target.
func (w *WriteBack) moveByCopy(parent location, target int, name string, status *unix.Stat_t) error {
	source := parent.host
	if link, err := os.Readlink(fd.GetPath(source) + "/" + name); err == nil {
		if err := unix.Symlinkat(link, target, name); err != nil {
			return err
		}
		return unix.Unlinkat(source, name, 0)
	}
	file, err := openFile(source, name, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // It was opened read-only.
	if err := w.createCopy(location{path: parent.path, host: target}, name, file, status); err != nil {
		return err
	}
	return unix.Unlinkat(source, name, 0)
}

// copyToBackup saves file, which is name in the host's directory parent.
func (w *WriteBack) copyToBackup(parent location, name string, file *os.File, status *unix.Stat_t) error {
	directory, err := parent.backup.openDirectory(parent.path)
	if err != nil {
		return err
	}
	defer fd.Close(directory)
	w.keepsBackups = w.keepsBackups || parent.hasChanged
	return w.createCopy(location{path: parent.path, host: directory}, name, file, status)
}

// finishBackup follows the last write to any private directory.
func (w *WriteBack) finishBackup(b *backup) {
	defer fd.Close(b.root)
	if b.exists && (w.keepsBackups || os.RemoveAll(fd.GetPath(b.root)+"/"+b.name) != nil) {
		w.outcome.BackupPaths = append(w.outcome.BackupPaths, filepath.Join(b.rootPath, b.name))
	}
}
