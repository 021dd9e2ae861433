package gitmount

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// ChangeLog reports the writes in a mount. Each call covers every write that finished before it, and returns a position
// that stands for the present. A path that ends in a slash is a directory that was created, removed or renamed.
type ChangeLog interface {
	// ChangedSince lists every path that was written, created or removed after position, even if that was later undone.
	// The position "" is the creation of the layer. isLogged is false if the log does not reach back that far.
	ChangedSince(ctx context.Context, position string) (paths []string, nextPosition string, isLogged bool, err error)
	// ListPaths lists what differs from the base now, and the directories of the base that were ever written to.
	ListPaths(ctx context.Context) (paths, mergedDirectories []string, nextPosition string, err error)
	// ID is the same for the life of the layer, and differs from that of every other.
	ID() string
}

// MonitorConfig connects a Monitor to its mount.
type MonitorConfig struct {
	ChangeLog ChangeLog
	// WorkspaceID is 0 for a read-only mount, which owns no linked worktree.
	WorkspaceID uint64
	// MountPaths has the absolute paths at which the mount is known to be visible.
	MountPaths []string
	// GetHead returns a snapshot that the mount has been equal to: its latest checkpoint.
	GetHead func() (*tree.Entry, error)
	// Base is the snapshot below the layer, and Owner the owner of its files.
	Base  tree.Entry
	Owner gitindex.Owner
	// OpenRoot opens the mount's root directory during a checkpoint, a comparison or a restore.
	OpenRoot func() (*os.File, error)
	// IsOmitted reports whether checkpoints leave a path out.
	IsOmitted func(path string, isDirectory bool) bool
	// DiffMount compares a snapshot with what a checkpoint would save now. It is called during a restore.
	DiffMount func(ctx context.Context, root tree.Entry, visit func(snapshot.Difference) error) error
	// GetStoredTime returns the mtime that a checkpoint saves for a file with that mtime in the mount.
	GetStoredTime func(live tree.Timestamp) tree.Timestamp
	Reader        *snapshot.Reader
	Interceptor   *Interceptor
	Logger        *slog.Logger
}

// Monitor serves git in one mount, and prepares that mount's checkpoints. It is safe for concurrent use.
//
// mutex guards attachment, which is nil while the Monitor is detached. It is taken before the mutex of the Interceptor.
type Monitor struct {
	config MonitorConfig
	// restored is the record of the latest restore's target.
	restored atomic.Pointer[record]
	// indexBeforeRestore and restoreStartTime belong to the running restore.
	indexBeforeRestore gitindex.Stat
	restoreStartTime   time.Time
	// deferredRefresh is nil unless the index lacks the stat data of restored files. A restore sets it while detached.
	deferredRefresh atomic.Pointer[deferredRefresh]

	// staleLockMutex keeps a second removal of a stale index lock from deleting the lock that git has taken since.
	staleLockMutex sync.Mutex

	mutex      sync.Mutex
	attachment *attachment
}

// NewMonitor returns a Monitor that is not attached.
func NewMonitor(config MonitorConfig) *Monitor {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Monitor{config: config}
}

// changeList is what changed since an fsmonitor token.
type changeList struct {
	// paths is sorted. One whose last component is mergedSuffix stands for the names that its directory no longer has.
	paths   []string
	isKnown bool
	// nextToken stands for the present, whether or not the changes are known.
	nextToken string
}

const mergedSuffix = "."

func (m *Monitor) getTokenPrefix() string { return "layer:" + m.config.ChangeLog.ID() + ":" }

// listLayerPaths returns the changes since the layer was created.
func (m *Monitor) listLayerPaths(ctx context.Context) ([]string, error) {
	changes, err := m.listChangesSince(ctx, m.getTokenPrefix())
	return changes.paths, err
}

func (m *Monitor) readHeadRecord(ctx context.Context) (*record, error) {
	head, err := m.config.GetHead()
	if err != nil {
		return nil, err
	}
	return readRecord(ctx, m.config.Reader, *head)
}

// listChangesSinceHead is listChangesSince with every record that git's token can come from.
func (m *Monitor) listChangesSinceHead(ctx context.Context, token string) (changeList, error) {
	saved, err := m.readHeadRecord(ctx)
	if err != nil {
		return changeList{}, err
	}
	return m.listChangesSince(ctx, token, saved, m.restored.Load())
}

// listChangesSince accepts the tokens that this layer has issued, and those of records. Each record is nil or
// that of a snapshot which the mount has been equal to.
func (m *Monitor) listChangesSince(ctx context.Context, token string, records ...*record) (changeList, error) {
	log := m.config.ChangeLog
	prefix := m.getTokenPrefix()
	records = slices.DeleteFunc(records, func(saved *record) bool { return saved == nil || saved.token != token })
	token, _, savedPaths := parseToken(token)
	for _, saved := range records {
		savedPaths = append(savedPaths, saved.paths...)
		token = saved.nextToken
		if len(records) > 1 || !strings.HasPrefix(token, prefix) {
			token = prefix // Everything that this layer has seen.
		}
	}
	position, isKnown := strings.CutPrefix(token, prefix)
	paths, nextPosition, isLogged, err := log.ChangedSince(ctx, position)
	if err == nil && isKnown && !isLogged {
		// Whatever differs from the base covers every change but that of a name which came and went.
		var directories []string
		paths, directories, nextPosition, err = log.ListPaths(ctx)
		for _, directory := range directories {
			paths = append(paths, snapshot.JoinPath(directory, mergedSuffix))
		}
	}
	return changeList{
		paths:     normalizePaths(slices.Concat(savedPaths, paths)),
		isKnown:   isKnown,
		nextToken: prefix + nextPosition,
	}, err
}

// normalizePaths sorts paths, and removes those that git has no use for or that a listed directory covers.
func normalizePaths(paths []string) []string {
	result := make([]string, 0, len(paths))
	for _, path := range paths {
		if path == gitDirectoryName || strings.HasPrefix(path, gitDirectoryName+"/") {
			continue
		}
		// git ignores a path inside a nested repository's .git,
		// but lists a directory differently once it is a repository.
		if index := strings.Index(path+"/", "/"+gitDirectoryName+"/"); index >= 0 {
			path = path[:index+1] + placeholderName
		}
		result = append(result, path)
	}
	slices.Sort(result)
	keptCount := 0
	for _, path := range result {
		if keptCount > 0 {
			last := result[keptCount-1]
			if last == path || (strings.HasSuffix(last, "/") && strings.HasPrefix(path, last)) {
				continue
			}
		}
		result[keptCount] = path
		keptCount++
	}
	return result[:keptCount]
}
