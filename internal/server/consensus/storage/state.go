package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// The state machine's keys must not start with a zero byte.
var (
	positionKey = []byte("\x00position")
	clusterKey  = []byte("\x00cluster")
)

// Cluster is the part of Applied that rarely changes.
type Cluster struct {
	FormatVersion int    `json:"format_version"`
	ID            string `json:"id"`
	// Generation changes with each forced recovery or restore. Logs of different generations must never mix.
	// It is zero in an empty state.
	Generation uint64             `json:"generation"`
	Membership replica.Membership `json:"membership"`
}

// Applied says which part of the log a state contains. It is written atomically with the commands' effects.
type Applied struct {
	Position replica.Position
	// CommandIndex is the index of the last command. An entry holds many commands.
	CommandIndex uint64
	Cluster      Cluster
}

// State is a reference-counted state machine database. One goroutine at a time may write to it.
type State struct {
	directory      *Directory
	name           string
	database       *pebble.DB
	compactions    *compactionLimiter
	applied        atomic.Pointer[Applied]
	referenceCount atomic.Int64
	// isInstalled keeps the files after the last Release.
	isInstalled atomic.Bool
}

// CreateState returns a new, empty state that is not installed.
func (d *Directory) CreateState() (*State, error) { return d.openState(generateStateName()) }

func (d *Directory) openState(name string) (*State, error) {
	compactions := newCompactionLimiter(d.fs)
	database, err := pebble.Open(d.join(name), d.buildStateOptions(compactions))
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	applied, err := readApplied(database)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", name, err), database.Close())
	}
	state := &State{directory: d, name: name, database: database, compactions: compactions}
	state.applied.Store(&applied)
	state.referenceCount.Store(1)
	return state, nil
}

func readApplied(reader pebble.Reader) (applied Applied, err error) {
	encoded, err := readValue(reader, clusterKey)
	if err != nil || encoded == nil {
		return applied, err
	}
	if err := json.Unmarshal(encoded, &applied.Cluster); err != nil {
		return applied, errcode.Corrupt.Errorf("decode the cluster record: %w", err)
	}
	if version := applied.Cluster.FormatVersion; version != formatVersion {
		return applied, errcode.Unsupported.Errorf(
			"the state has format version %d, and this release reads version %d", version, formatVersion,
		)
	}
	return applied, readNumbers(
		reader, positionKey, &applied.Position.Term, &applied.Position.Index, &applied.CommandIndex,
	)
}

// GetApplied describes the last committed batch.
func (s *State) GetApplied() Applied { return *s.applied.Load() }

// NewBatch returns an indexed batch for Commit. The caller closes it.
func (s *State) NewBatch() *pebble.Batch { return s.database.NewIndexedBatch() }

// Commit writes batch together with applied. The write is visible at once, and durable after the next flush.
func (s *State) Commit(batch *pebble.Batch, applied Applied) error {
	err := batch.Set(
		positionKey, encodeNumbers(applied.Position.Term, applied.Position.Index, applied.CommandIndex), nil,
	)
	if applied.Cluster.Membership.Index != s.GetApplied().Cluster.Membership.Index {
		applied.Cluster.FormatVersion = formatVersion
		encoded, encodeErr := json.Marshal(applied.Cluster)
		err = errors.Join(err, encodeErr, batch.Set(clusterKey, encoded, nil))
	}
	if err != nil {
		return err
	}
	if err := commitBatch(batch, pebble.NoSync); err != nil {
		return err
	}
	s.applied.Store(&applied)
	s.compactions.adjustLimit(func() uint64 { return s.database.Metrics().Compact.EstimatedDebt })
	return nil
}

// NewSnapshot returns an immutable view and the index of its last command. The caller closes it before Release.
func (s *State) NewSnapshot() (snapshot *pebble.Snapshot, commandIndex uint64, err error) {
	snapshot = s.database.NewSnapshot()
	var term, index uint64
	if err := readNumbers(snapshot, positionKey, &term, &index, &commandIndex); err != nil {
		return nil, 0, errors.Join(err, snapshot.Close())
	}
	return snapshot, commandIndex, nil
}

// Flush makes every committed batch durable.
func (s *State) Flush() error {
	health := s.directory.health
	if health.Err() != nil {
		return context.Cause(health)
	}
	isFlushed, err := s.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-isFlushed:
		return nil
	case <-health.Done():
		return context.Cause(health)
	}
}

// StartFlush begins a flush unless one is running, and does not wait for it.
func (s *State) StartFlush() error {
	// With an older memtable still queued, AsyncFlush could stall like a write.
	if s.database.Metrics().MemTable.Count > 1 {
		return nil
	}
	_, err := s.database.AsyncFlush()
	return err
}

// ReadDurableIndex returns the last entry whose effects would survive a crash.
func (s *State) ReadDurableIndex() (uint64, error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{
		OnlyReadGuaranteedDurable: true,
		LowerBound:                positionKey,
		UpperBound:                []byte{1},
	})
	if err != nil {
		return 0, err
	}
	var term, index, commandIndex uint64
	if iterator.First() {
		err = decodeNumbers(iterator.Value(), &term, &index, &commandIndex)
	}
	return index, errors.Join(err, iterator.Close())
}

// GetDiskBytes returns the size of the state's files.
func (s *State) GetDiskBytes() uint64 { return s.database.Metrics().DiskSpaceUsage() }

// Clone returns an independent copy that is not installed. It shares immutable files through hard links.
func (s *State) Clone() (*State, error) {
	name, err := s.createCheckpoint()
	if err != nil {
		return nil, err
	}
	return s.directory.openState(name)
}

func (s *State) createCheckpoint() (name string, err error) {
	// Without a write-ahead log, a checkpoint holds only what has been flushed.
	if err := s.Flush(); err != nil {
		return "", err
	}
	name = generateStateName()
	return name, s.database.Checkpoint(s.directory.join(name))
}

// Release drops one reference. The last one closes the state, and deletes it unless it is installed.
func (s *State) Release() error {
	if s.referenceCount.Add(-1) > 0 {
		return nil
	}
	s.compactions.removeLimit()
	err := s.database.Close()
	if !s.isInstalled.Load() {
		err = errors.Join(err, s.directory.fs.RemoveAll(s.directory.join(s.name)))
	}
	return err
}
