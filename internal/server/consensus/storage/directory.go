// Package storage keeps a replica's data directory: the Raft log, and the state machine's database.
//
// The directory holds log/, a Pebble database, and one state-*/ database that the log names. Replacing the state
// is one synced write to the log, so a crash leaves the old pair or the new one. Open deletes every other state-*/.
package storage

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
)

const (
	// formatVersion covers the directory's layout, the log's records and entries, and Applied.
	formatVersion = 1
	logName       = "log"
	statePrefix   = "state-"
)

// Config names a data directory and its owner.
type Config struct {
	FS         vfs.FS
	Path       string
	ClusterID  string
	ServerName string
	CacheBytes int64
	Logger     *slog.Logger
}

type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	ServerName    string `json:"server_name"`
}

// Directory is an open data directory. Pebble's lock on the log keeps other processes out.
//
// mutex guards only the pointer to the installed State, which a snapshot replaces. A reader's reference keeps the
// previous State open. The first I/O error cancels health for good.
type Directory struct {
	Log *Log

	fs     vfs.FS
	path   string
	cache  *pebble.Cache
	logger *slog.Logger
	// health is cancelled with the first I/O error.
	health context.Context //nolint:containedctx // It is a broadcast of one error, not a request's scope.
	fail   func(error)

	// commitHint is nil until SaveCommitHint has opened it.
	commitHint vfs.File
	// openedCommitIndex is the result of ReadCommitIndex at Open.
	openedCommitIndex uint64

	mutex sync.Mutex
	state *State // nil after Close
}

// Open opens the directory at config.Path, or creates it with an empty log and state.
func Open(config Config) (_ *Directory, err error) {
	health, fail := context.WithCancelCause(context.Background())
	d := &Directory{
		fs: config.FS, path: config.Path, cache: pebble.NewCache(config.CacheBytes), logger: config.Logger,
		health: health, fail: fail,
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("data directory %q: %w", config.Path, errors.Join(err, d.Close()))
		}
	}()
	if err := d.createPath(d.path); err != nil {
		return nil, err
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	stateNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, statePrefix) })
	d.Log, err = openLog(health, d.join(logName), d.buildLogOptions())
	if err != nil {
		return nil, err
	}
	stateName, err := d.checkIdentity(identity{formatVersion, config.ClusterID, config.ServerName}, len(stateNames) > 0)
	if err != nil {
		return nil, err
	}
	if err := d.Log.load(); err != nil {
		return nil, err
	}
	d.openedCommitIndex = d.ReadCommitIndex()
	d.state, err = d.openState(stateName)
	if err != nil {
		return nil, err
	}
	d.state.isInstalled.Store(true)
	if err := d.Log.checkApplied(d.state.GetApplied().Position); err != nil {
		return nil, err
	}
	for _, name := range stateNames {
		if name != stateName {
			if err := d.fs.RemoveAll(d.join(name)); err != nil {
				return nil, err
			}
		}
	}
	return d, nil
}

// checkIdentity verifies the directory's owner, or records it in a new directory. It returns the state's name.
func (d *Directory) checkIdentity(expected identity, hasState bool) (string, error) {
	encoded, err := readValue(d.Log.database, identityKey)
	if err != nil {
		return "", err
	}
	if encoded == nil {
		if hasState {
			return "", errcode.Corrupt.Errorf(
				"it has a state but no log; if the other servers are healthy, empty it to rejoin from them",
			)
		}
		stateName := generateStateName()
		batch := d.Log.database.NewBatch()
		encoded, err = json.Marshal(expected)
		err := errors.Join(err, batch.Set(identityKey, encoded, nil), batch.Set(stateNameKey, []byte(stateName), nil))
		if err != nil {
			return "", err
		}
		return stateName, errors.Join(commitBatch(batch, pebble.Sync), d.syncPath(d.path))
	}
	var stored identity
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return "", errcode.Corrupt.Errorf("decode its identity: %w", err)
	}
	if stored.FormatVersion != formatVersion {
		return "", errcode.Unsupported.Errorf(
			"it has format version %d, and this release reads version %d; run the release that wrote it",
			stored.FormatVersion, formatVersion,
		)
	}
	if stored != expected {
		return "", errcode.FailedPrecondition.Errorf(
			"it belongs to server %q of cluster %q, not to server %q of cluster %q; use another directory",
			stored.ServerName, stored.ClusterID, expected.ServerName, expected.ClusterID,
		)
	}
	stateName, err := readValue(d.Log.database, stateNameKey)
	return string(stateName), err
}

// Health returns a context whose cause is the first error of a background write, such as a full disk.
func (d *Directory) Health() context.Context { return d.health }

// AcquireState returns the current state, which stays open until its Release even if another is installed.
func (d *Directory) AcquireState() (*State, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state == nil {
		return nil, errcode.Unavailable.Errorf("data directory %q is closed", d.path)
	}
	d.state.referenceCount.Add(1)
	return d.state, nil
}

// Install atomically makes state the current one, discards the whole log, and saves hardState.
// It takes over the caller's reference. Nothing may append or apply meanwhile.
func (d *Directory) Install(state *State, hardState *raftpb.HardState) error {
	err := errors.Join(state.Flush(), d.syncPath(d.path))
	if err == nil {
		// Even a failed write may have reached the disk, so the files must stay.
		state.isInstalled.Store(true)
		failpoint.Reach("consensus-before-install")
		err = d.Log.reset(state.GetApplied().Position, hardState, state.name)
	}
	if err != nil {
		return errors.Join(err, state.Release())
	}
	failpoint.Reach("consensus-after-install")
	d.mutex.Lock()
	previous := d.state
	d.state = state
	d.mutex.Unlock()
	previous.isInstalled.Store(false)
	return previous.Release()
}

// Close flushes the state, so that the next start has nothing to apply again.
func (d *Directory) Close() error {
	d.mutex.Lock()
	state := d.state
	d.state = nil
	d.mutex.Unlock()
	var err error
	if state != nil {
		err = errors.Join(state.Flush(), state.Release())
	}
	if d.Log != nil {
		err = errors.Join(err, d.Log.database.Close())
	}
	if d.commitHint != nil {
		_ = d.commitHint.Close() // SaveCommitHint has synced what a reply depends on.
	}
	d.cache.Unref()
	return err
}

func generateStateName() string { return statePrefix + strings.ToLower(rand.Text()) }

func (d *Directory) join(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

// createPath creates a directory and its missing parents durably, for the owner alone.
func (d *Directory) createPath(path string) error {
	parent := d.fs.PathDir(path)
	if _, err := d.fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := d.createPath(parent); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return d.syncPath(parent)
}

func (d *Directory) syncPath(path string) error {
	directory, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// readValue returns a copy of key's value, or nil if there is none.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return slices.Clone(value), closer.Close()
}
