package supervisor

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// maxKeptCount keeps the names, of up to 60 bytes, within the 128 KiB of one environment variable.
const maxKeptCount = 2000

// keptListeners are the sockets that workers passed to Worker.KeepListener. Each is held until it is shut down,
// which is a state of the socket itself, so a worker that dies cannot fail to report it.
type keptListeners struct {
	mutex      sync.Mutex
	nameByFile map[*os.File]string
}

// holdListener takes ownership of file, which p sent.
func (s *supervisor) holdListener(p *process, name string, file *os.File) {
	kept := &s.kept
	kept.mutex.Lock()
	defer kept.mutex.Unlock()
	// The successor of a killed worker may have started without this socket, and would never accept on it.
	if p.isKilled.Load() || len(kept.nameByFile) >= maxKeptCount {
		_ = file.Close() // A listening socket has nothing to flush.
		return
	}
	kept.nameByFile[file] = name
	s.background.Go(func() {
		if raw, err := file.SyscallConn(); err == nil {
			_ = raw.Read(isShutDown) // It fails after closeAll.
		}
		kept.mutex.Lock()
		delete(kept.nameByFile, file)
		kept.mutex.Unlock()
		_ = file.Close() // This can be the last user of a detached mount, and wait for its writeback.
	})
}

func isShutDown(descriptor uintptr) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor)}}
	_, _ = unix.Poll(polled, 0) // It fails only if there is no event.
	return polled[0].Revents&unix.POLLHUP != 0
}

// listLocked returns the sockets that still accept connections. They stay open while the caller holds mutex.
func (k *keptListeners) listLocked() (names []string, files []*os.File) {
	for file, name := range k.nameByFile {
		if !isShutDown(file.Fd()) {
			names = append(names, name)
			files = append(files, file)
		}
	}
	return names, files
}

func (k *keptListeners) closeAll() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for file := range k.nameByFile {
		_ = file.Close()
	}
}

// KeptListener is a listener of which the supervisor holds a copy, so that connections queue while a worker is
// replaced. Close leaves the socket for the next worker.
type KeptListener struct {
	net.Listener
	// file is a further descriptor of the socket, so that Release works after Close.
	file *os.File
}

// Release closes the listener, which may be nil. Connections are refused at once, and the supervisor closes its copy.
func (l *KeptListener) Release() {
	if l == nil {
		return
	}
	useAndClose(l.file, func(descriptor int) { _ = unix.Shutdown(descriptor, unix.SHUT_RDWR) })
	_ = l.Close()
}

// useAndClose calls use unless file is closed already. It avoids File.Fd, which would make the socket blocking.
func useAndClose(file *os.File, use func(descriptor int)) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
	_ = file.Close() // A listening socket has nothing to flush.
}

// KeepListener takes ownership of listener, and passes a copy to the supervisor. It does not wait, because the
// supervisor may be stopped. If this worker dies first, or maxKeptCount are held,
// the next worker finds no listener of that name.
func (w *Worker) KeepListener(name string, listener *net.UnixListener) (*KeptListener, error) {
	file, err := listener.File()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	sent, err := listener.File()
	if err != nil {
		return nil, errors.Join(err, listener.Close(), file.Close())
	}
	go useAndClose(sent, func(descriptor int) {
		// RunHeartbeat reports a lost supervisor.
		_ = w.control.send(message{Kind: listenerMessage, Name: name}, descriptor)
	})
	return &KeptListener{Listener: listener, file: file}, nil
}

// TakeKeptListener returns, once, the listener that an earlier worker passed to KeepListener, or nil.
func (w *Worker) TakeKeptListener(name string) *KeptListener {
	listener, _ := w.keptListeners.LoadAndDelete(name)
	kept, _ := listener.(*KeptListener)
	return kept
}

// ReleaseUntakenListeners releases every listener that TakeKeptListener has not returned.
func (w *Worker) ReleaseUntakenListeners() {
	for name := range w.keptListeners.Range {
		w.TakeKeptListener(name.(string)).Release()
	}
}

// inheritKeptListeners adopts the descriptors from firstDescriptor on.
func (w *Worker) inheritKeptListeners(firstDescriptor int, names []string) error {
	for index, name := range names {
		file := inheritFile(firstDescriptor+index, name)
		listener, err := net.FileListener(file)
		if err != nil {
			return fmt.Errorf("inherit kept listener %q: %w", name, err)
		}
		w.keptListeners.Store(name, &KeptListener{Listener: listener, file: file})
	}
	return nil
}

// raiseWorkerFileLimit lets workers start with this process's RLIMIT_NOFILE, which the Go runtime has raised. They
// would get the original soft limit, and the dynamic loader fails if the inherited descriptors fill that.
func raiseWorkerFileLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	return os.NewSyscallError("setrlimit", unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
}
