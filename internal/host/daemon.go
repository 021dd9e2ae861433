package host

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/requestlog"
	"github.com/nuvola-labs/tine/internal/supervisor"
)

// daemon is the state of a worker process. It implements the public API.
type daemon struct {
	*dataPath
	config   Config
	logger   *slog.Logger
	identity pki.Identity
	worker   *supervisor.Worker
	metrics  *metrics

	records  record.Store
	requests *requestlog.Log
	control  *control.Client
	keeper   *lease.Keeper
	layers   *layer.Manager
	// gitRelocator is nil on a kernel that lacks fanotify permission events.
	gitRelocator *gitmount.Relocator

	mounts     mountTable
	attachGate attachGate
	// unrecovered maps a mount id to its *unrecoveredMount.
	unrecovered sync.Map
	calls       callTable
	servers     serverGroup
	// recentUploads holds the checkpoints that other mounts may share data with.
	recentUploads  recentUploads
	gitImportSlots *semaphore.Weighted
	// previews is apart from builds so that status never waits for the object store.
	builds, previews *buildBudget
	// enforceSignal wakes the loop that keeps each mount's access in line with its lease.
	enforceSignal chan struct{}
	grace         graceWindow

	// lifetime ends when the worker stops, which then waits for background.
	lifetime   context.Context // It scopes the goroutines that outlive the call that starts them.
	background sync.WaitGroup

	hostMutex sync.Mutex
	host      record.Host
}

func (d *daemon) getHost() record.Host {
	d.hostMutex.Lock()
	defer d.hostMutex.Unlock()
	return d.host
}
