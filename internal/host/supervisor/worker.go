package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
)

// Worker is a worker process's view of its supervisor. A worker starts in this order: Inherit, start RunHeartbeat,
// serve Connection, WaitForPreviousWorkers, recover its own state, ReportReady. SIGTERM asks it to exit.
type Worker struct {
	// Connection belongs to the supervisor: do not close it.
	Connection *fusedev.Connection
	// Listeners are the sockets of Config.Listen. Connections queue on them while a worker is replaced.
	Listeners map[string]net.Listener
	// Generation counts the workers of this supervisor and its FUSE connection, from 1.
	Generation int
	// UpgradeError says why the latest upgrade was rolled back. It is empty otherwise.
	UpgradeError string
	// InstalledPath is that of the supervisor's first worker. It is empty under a supervisor before release 0.3.0.
	InstalledPath string

	// isTemporary is true for a worker with no listeners, which stays in WaitForPreviousWorkers until it is killed.
	isTemporary   bool
	dataDirectory string
	control       *controlSocket
	upgradeMutex  sync.Mutex
	// keptListeners maps a name of KeepListener to its inherited *KeptListener.
	keptListeners sync.Map
}

// Inherit adopts the descriptors that Run passed to this process. Call it once.
func Inherit() (*Worker, error) {
	var parameters startupParameters
	if err := json.Unmarshal([]byte(os.Getenv(startupVariable)), &parameters); err != nil {
		return nil, errcode.InvalidArgument.Errorf("a worker must be started by its supervisor: run `tine host`")
	}
	if parameters.Version > protocolVersion {
		return nil, errcode.Unsupported.Errorf(
			"supervisor protocol version %d, expected at most %d: drain and restart the host",
			parameters.Version, protocolVersion,
		)
	}
	if err := os.Unsetenv(startupVariable); err != nil {
		return nil, err
	}
	control, err := newControlSocket(controlDescriptor)
	if err != nil {
		return nil, fmt.Errorf("inherit the control socket: %w", err)
	}
	// os.NewFile would add a descriptor that an earlier worker left non-blocking to the runtime's poller, and every
	// request would then wake that as well.
	if err := unix.SetNonblock(deviceDescriptor, false); err != nil {
		return nil, fmt.Errorf("inherit the FUSE descriptor: %w", err)
	}
	w := &Worker{
		Connection: &fusedev.Connection{
			MountPoint: parameters.MountPoint,
			Device:     inheritFile(deviceDescriptor, "/dev/fuse"),
			InodeTable: inheritFile(inodeTableDescriptor, "tine-inodes"),
		},
		Listeners:     map[string]net.Listener{},
		Generation:    parameters.Generation,
		UpgradeError:  parameters.UpgradeError,
		InstalledPath: parameters.InstalledPath,
		isTemporary:   parameters.IsTemporary,
		dataDirectory: parameters.DataDirectory,
		control:       control,
	}
	for index, name := range parameters.ListenerNames {
		file := inheritFile(firstListenerDescriptor+index, name)
		w.Listeners[name], err = net.FileListener(file)
		err = errors.Join(err, file.Close())
		if err != nil {
			return nil, fmt.Errorf("inherit listener %q: %w", name, err)
		}
	}
	firstKeptDescriptor := firstListenerDescriptor + len(parameters.ListenerNames)
	if err := w.inheritKeptListeners(firstKeptDescriptor, parameters.KeptNames); err != nil {
		return nil, err
	}
	return w, nil
}

func inheritFile(descriptor int, name string) *os.File {
	unix.CloseOnExec(descriptor)
	return os.NewFile(uintptr(descriptor), name)
}

// RunHeartbeat tells the supervisor that this worker is alive, until ctx ends. It calls probe before each heartbeat.
// A probe takes the locks that a deadlock would hold: if it blocks, the worker is replaced. Its result confirms that
// the worker keeps the Enforcer's deadline.
func (w *Worker) RunHeartbeat(ctx context.Context, probe func() (keepsDeadline bool)) error {
	for {
		if err := w.control.send(message{Kind: heartbeatMessage, KeepsDeadline: probe()}); err != nil {
			return fmt.Errorf("send a heartbeat: %w", err)
		}
		select {
		case <-tick.After(heartbeatInterval):
		case <-ctx.Done():
			return nil
		}
	}
}

// WaitForPreviousWorkers returns once every earlier worker of this data directory has exited completely, and
// Enforcer.SetAllReadOnly has ended. Call it once.
//
// A killed worker can have a thread inside a system call on the FUSE mount, such as mount(2) of an overlay. That call
// completes, and the old worker's file locks are released, only after this worker has replied to its request.
// So serve Connection first, and change mounts and layers only afterwards.
func (w *Worker) WaitForPreviousWorkers(ctx context.Context) error {
	if w.isTemporary {
		<-ctx.Done()
		return ctx.Err()
	}
	enforcementLock, err := waitForLock(ctx, filepath.Join(w.dataDirectory, enforcementLockFileName))
	if err == nil {
		err = enforcementLock.Close()
	}
	if err != nil {
		return err
	}
	lock, err := waitForLock(ctx, filepath.Join(w.dataDirectory, workerLockFileName))
	if err != nil {
		return err
	}
	// The duplicate has no finalizer and is never closed, so the lock lasts until this process is gone.
	_, err = unix.FcntlInt(lock.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	return errors.Join(err, lock.Close())
}

// ReportReady ends start-up: it commits an upgrade, and the first one tells systemd that the service is ready.
func (w *Worker) ReportReady() error {
	return w.control.send(message{Kind: readyMessage})
}

// RequestUpgrade asks that this worker be replaced by the executable at the absolute path binary, with the same
// arguments. After a nil result this process gets SIGTERM; it should finish its replies and exit, serving Connection
// to the end. If the new worker does not become ready, the present executable starts again with UpgradeError set.
func (w *Worker) RequestUpgrade(binary string) error {
	w.upgradeMutex.Lock()
	defer w.upgradeMutex.Unlock()
	if err := w.control.send(message{Kind: upgradeMessage, Path: []byte(binary)}); err != nil {
		return err
	}
	reply, err := w.control.receive()
	if err == nil && reply.Error != "" {
		return errcode.FailedPrecondition.Errorf("upgrade to %q: %s", binary, reply.Error)
	}
	return err
}
