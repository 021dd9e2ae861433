package catalog

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// maxSimulatedWriteCount bounds the memory of a Simulation to a few hundred megabytes.
const maxSimulatedWriteCount = 5_000_000

// Simulation applies commands to a private copy-on-write image of a view, so a dry run follows the real code.
// Readers may run concurrently with each other, but not with Execute.
type Simulation struct {
	rows    pebble.Reader
	overlay overlayWriter
	index   uint64
}

// overlayWriter stores a deletion as an empty value, and any other value behind one marker byte.
type overlayWriter struct {
	database   *pebble.DB
	writeCount int
}

func (w *overlayWriter) Set(key, value []byte, _ *pebble.WriteOptions) error {
	w.writeCount++
	return w.database.Set(key, append([]byte{1}, value...), pebble.NoSync)
}

func (w *overlayWriter) Delete(key []byte, _ *pebble.WriteOptions) error {
	w.writeCount++
	return w.database.Set(key, nil, pebble.NoSync)
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// NewSimulation starts from rows, a view at index that the caller keeps open until it closes the Simulation.
func NewSimulation(rows pebble.Reader, index uint64) (*Simulation, error) {
	database, err := pebble.Open("", &pebble.Options{
		FS:         vfs.NewMem(),
		DisableWAL: true,
		Logger:     quietLogger{pebble.DefaultLogger},
	})
	return &Simulation{rows: rows, overlay: overlayWriter{database: database}, index: index}, err
}

// NewReader returns a Reader of the simulated state.
func (s *Simulation) NewReader() *Reader { return newReader(s.rows, s.overlay.database, nil) }

// GetIndex returns the index of the last simulated command.
func (s *Simulation) GetIndex() uint64 { return s.index }

// Execute applies command, and returns its response or rejection.
func (s *Simulation) Execute(command *catalogv1.Command) (any, error) {
	if s.overlay.writeCount > maxSimulatedWriteCount {
		return nil, errcode.LimitExceeded.Errorf(
			"the garbage exceeds the %d catalog rows that a dry run can track; run a collection",
			maxSimulatedWriteCount,
		)
	}
	encoded, err := EncodeCommand(command)
	if err != nil {
		return nil, err
	}
	s.index++
	result, err := applyCommand(s.NewReader(), &s.overlay, s.index, encoded)
	if err != nil {
		return nil, err
	}
	return result.Response, result.Rejection
}

// Close frees the simulated writes.
func (s *Simulation) Close() error { return s.overlay.database.Close() }

func (r *Reader) visitOverlaid(k key, use func(value []byte)) (exists bool) {
	isOverlaid := r.visitIn(r.overlay, k, func(marked []byte) {
		exists = len(marked) > 0
		if exists {
			use(marked[1:])
		}
	})
	return exists || (!isOverlaid && r.visitIn(r.rows, k, use))
}

func (r *Reader) scanOverlaid(prefixLength int, lower, upper key) iter.Seq2[key, []byte] {
	return func(yield func(key, []byte) bool) {
		getNextRow, stop := iter.Pull2(r.scanIn(r.rows, prefixLength, lower, upper))
		defer stop()
		rowKey, rowValue, hasRow := getNextRow()
		for overlayKey, marked := range r.scanIn(r.overlay, prefixLength, lower, upper) {
			for ; hasRow && bytes.Compare(rowKey, overlayKey) <= 0; rowKey, rowValue, hasRow = getNextRow() {
				if !bytes.Equal(rowKey, overlayKey) && !yield(rowKey, rowValue) {
					return
				}
			}
			if len(marked) > 0 && !yield(overlayKey, marked[1:]) {
				return
			}
		}
		for hasRow && yield(rowKey, rowValue) {
			rowKey, rowValue, hasRow = getNextRow()
		}
	}
}
