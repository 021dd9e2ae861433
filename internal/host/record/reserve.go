package record

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// reserveBytes is several times what XFS reserves for a rename that may have to extend a directory.
const reserveBytes = 2 << 20

// reserveMutex keeps one rename from refilling the reserve while another needs its space.
var reserveMutex sync.Mutex

func (s Store) getReservePath() string { return filepath.Join(s.directory, "reserve") }

// fillReserve allocates the space that renameWithReserve releases, or a part of that if the disk has no more.
func (s Store) fillReserve() {
	file, err := os.OpenFile(s.getReservePath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }() // It has no contents.
	for _, size := range []int64{reserveBytes, reserveBytes / 2, reserveBytes / 4} {
		if unix.Fallocate(int(file.Fd()), 0, 0, size) == nil {
			return
		}
	}
}

// renameWithReserve is os.Rename for the steps that free a full disk, on which a directory cannot grow.
func (s Store) renameWithReserve(oldPath, newPath string) error {
	err := os.Rename(oldPath, newPath)
	if !errors.Is(err, unix.ENOSPC) {
		return err
	}
	reserveMutex.Lock()
	defer reserveMutex.Unlock()
	if os.Truncate(s.getReservePath(), 0) != nil {
		return err
	}
	defer s.fillReserve()
	return os.Rename(oldPath, newPath)
}
