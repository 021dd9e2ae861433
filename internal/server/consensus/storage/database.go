package storage

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pebbleFormat is fixed, so that upgrading the library cannot silently change the files.
	pebbleFormat = pebble.FormatValueSeparation

	logMemTableBytes = 16 << 20
	// stateMemTableBytes bounds how much of the log a restart after a crash applies again.
	stateMemTableBytes = 32 << 20
	bloomBitsPerKey    = 10
	maxCompactionCount = 4
)

// fatalError is the panic value with which pebbleLogger ends a call that Pebble cannot continue.
type fatalError struct {
	message string
	cause   error
}

func (e fatalError) Error() string { return e.message }
func (e fatalError) Unwrap() error { return e.cause }

type pebbleLogger struct {
	logger *slog.Logger
	fail   func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("Pebble", "event", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("Pebble", "event", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would report the failed write as a success.
// Under commitBatch the panic becomes an error; in one of Pebble's own goroutines it ends the process.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fatalError{message: fmt.Sprintf(format, arguments...)}
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			err.cause = cause
		}
	}
	l.fail(err)
	panic(err)
}

func commitBatch(batch *pebble.Batch, options *pebble.WriteOptions) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case fatalError:
			err = value
		default:
			panic(value)
		}
	}()
	return batch.Commit(options)
}

func (d *Directory) buildOptions() *pebble.Options {
	return &pebble.Options{
		FS:                 d.fs,
		Cache:              d.cache,
		FormatMajorVersion: pebbleFormat,
		Logger:             pebbleLogger{logger: d.logger, fail: d.fail},
		EventListener: &pebble.EventListener{
			// Pebble retries a failed flush forever, and stalls writers once its memory is full.
			BackgroundError: d.fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(info.Details) },
		},
		L0CompactionThreshold:       2,
		L0StopWritesThreshold:       1000,
		MemTableStopWritesThreshold: 4,
	}
}

func (d *Directory) buildLogOptions() *pebble.Options {
	options := d.buildOptions()
	options.MemTableSize = logMemTableBytes
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[0].BlockSize = 32 << 10
	return options
}

func (d *Directory) buildStateOptions(fs vfs.FS) *pebble.Options {
	options := d.buildOptions()
	options.FS = fs
	// The Raft log is the state's write-ahead log.
	options.DisableWAL = true
	options.MemTableSize = stateMemTableBytes
	options.CompactionConcurrencyRange = func() (int, int) { return 1, maxCompactionCount }
	options.LBaseMaxBytes = 256 << 20
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	return options
}
