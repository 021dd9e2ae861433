package fd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// TemporarySuffix ends the name of the file that a crash during WriteDurably can leave.
const TemporarySuffix = ".tmp"

// WriteDurably replaces the file at path atomically. A path has one writer at a time.
func WriteDurably(path string, data []byte) error {
	file, err := os.OpenFile(path+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // A leftover is harmless.
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(filepath.Dir(path))
}
