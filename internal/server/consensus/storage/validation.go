package storage

import (
	"context"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// validateFile tests the block checksums of the file name in the state stateName, if it is a table. An archive's own
// checksum covers only the transfer, and Pebble tests a block only when it reads it.
func (d *Directory) validateFile(stateName, name string) error {
	if !strings.HasSuffix(name, ".sst") {
		return nil
	}
	file, err := d.fs.Open(d.join(stateName, name), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := d.buildStateOptions(d.fs)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err == nil {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	} else {
		err = errors.Join(err, readable.Close())
	}
	if err != nil {
		return errcode.Corrupt.Errorf("table %s of the state is corrupt; use another copy: %w", name, err)
	}
	return nil
}
