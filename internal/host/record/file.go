// Package record stores what a host daemon must know after a restart, apart from the layers themselves.
package record

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// formatVersion is the version of every file that this package writes, except host.json.
	formatVersion = 1
	// hostFormatVersion stands for the whole data directory. It keeps out the releases that would misread some of it.
	hostFormatVersion = 3
)

type envelope struct {
	Version int             `json:"version"`
	Value   json.RawMessage `json:"value"`
}

func encode(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	version := formatVersion
	if host, isHost := value.(Host); isHost {
		version = host.formatVersion
	}
	return json.Marshal(envelope{Version: version, Value: encoded})
}

func readFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return decode(path, data, value)
}

// decode undoes encode for the content of the file at path.
func decode(path string, data []byte, value any) error {
	var outer envelope
	err := json.Unmarshal(data, &outer)
	if err == nil {
		maxVersion := formatVersion
		if host, isHost := value.(*Host); isHost {
			maxVersion = hostFormatVersion
			host.formatVersion = outer.Version
		}
		if outer.Version < 1 || outer.Version > maxVersion {
			return errcode.Unsupported.Errorf(
				"%s has format version %d, and this release reads version %d: upgrade tine",
				path, outer.Version, maxVersion)
		}
		err = json.Unmarshal(outer.Value, value)
	}
	if err != nil {
		return errcode.Corrupt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeDurably replaces the file at path atomically. A path has one writer at a time.
func writeDurably(path string, value any) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	return fd.WriteDurably(path, data)
}

// writeHint overwrites the file at path in place, with no flush. After a crash it may be old or unreadable.
func writeHint(path string, value any) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	return overwriteFile(path, data)
}

func overwriteFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// Truncating to zero first would make ext4 flush the file when it is closed.
	_, err = file.Write(data)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Close())
}
