package supervisor

import (
	"errors"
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
			names, files = append(names, name), append(files, file)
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

// KeepListener asks the supervisor to hold listener until ReleaseListener, so that connections queue on it while a
// worker is replaced. It does not wait, because the supervisor may be stopped. If this worker dies first, or
// maxKeptCount are held, the next worker finds no listener of that name.
func (w *Worker) KeepListener(name string, listener *net.UnixListener) error {
	var duplicate int
	err := useDescriptor(listener, func(descriptor int) (err error) {
		duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return os.NewSyscallError("fcntl", err)
	})
	if err == nil {
		go func() {
			_ = w.control.send(message{Kind: listenerMessage, Name: name}, duplicate) // RunHeartbeat reports a lost supervisor.
			_ = unix.Close(duplicate)
		}()
	}
	return err
}

// TakeKeptListener returns, once, the listener that an earlier worker passed to KeepListener, or nil.
func (w *Worker) TakeKeptListener(name string) *net.UnixListener {
	listener, _ := w.keptListeners.LoadAndDelete(name)
	kept, _ := listener.(*net.UnixListener)
	return kept
}

// ReleaseUntakenListeners releases every listener that TakeKeptListener has not returned.
func (w *Worker) ReleaseUntakenListeners() {
	for name := range w.keptListeners.Range {
		ReleaseListener(w.TakeKeptListener(name.(string)))
	}
}

// ReleaseListener closes listener, which may be nil. Unlike Close, it also ends the supervisor's copy: connections
// are refused at once. It has no effect after Close.
func ReleaseListener(listener *net.UnixListener) {
	if listener != nil {
		_ = useDescriptor(listener, func(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_RDWR) })
		_ = listener.Close()
	}
}

func useDescriptor(listener *net.UnixListener, use func(descriptor int) error) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(controlErr, err)
}
