package fusedev

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Values of enum fuse_opcode.
const (
	opcodeForget      = 2
	opcodeRead        = 15
	opcodeInterrupt   = 36
	opcodeBatchForget = 42
	opcodeReadDirPlus = 44
)

// A reply buffer has room for a payload, the header and any fixed-size body.
const (
	replyOverheadBytes = 512
	smallPayloadBytes  = 128 << 10
)

// forgetDelay lets FORGETs accumulate into a batch. Otherwise evicting a tree wakes a thread for every inode.
// It delays any other request by as much.
const forgetDelay = 100 * time.Microsecond

var (
	smallBuffers = sync.Pool{New: func() any { return allocateReplyBuffer(smallPayloadBytes) }}
	largeBuffers = sync.Pool{New: func() any { return allocateReplyBuffer(MaxReplyBytes) }}
)

func allocateReplyBuffer(payloadBytes int) *[]byte {
	buffer := make([]byte, payloadBytes+replyOverheadBytes)
	return &buffer
}

// Request is a request in wire format. Queue.Receive reuses its memory.
type Request []byte

func (r Request) getHeader() *fuse.InHeader {
	return (*fuse.InHeader)(unsafe.Pointer(unsafe.SliceData(r)))
}

func (r Request) isSmallForget() bool {
	opcode := r.getHeader().Opcode
	return (opcode == opcodeForget || opcode == opcodeBatchForget) && len(r) < MaxRequestBytes/2
}

// Queue reads and serves a connection's requests. It is safe for concurrent use.
//
// Receivers block in epoll_wait on an instance of their own. A request then wakes exactly one thread, the one that ran
// last, with no handoff between goroutines; and unlike a blocking read, the wait can be interrupted.
type Queue struct {
	descriptor, epoll, interrupt int

	mutex sync.Mutex
	// buffer is locked in memory, because the kernel fails a request with EIO if it has to fault in a page of a reader
	// that has just been killed.
	buffer []byte
}

// OpenQueue returns a Queue with its own descriptor.
func (c *Connection) OpenQueue() (*Queue, error) {
	q := &Queue{}
	var errs [7]error
	q.descriptor, errs[0] = unix.FcntlInt(c.Device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	q.epoll, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	q.interrupt, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC)
	q.buffer, errs[3] = unix.Mmap(-1, 0, MaxRequestBytes, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_LOCKED)
	errs[4] = unix.SetNonblock(q.descriptor, true)
	errs[5] = q.watchDevice(unix.EPOLL_CTL_ADD)
	errs[6] = unix.EpollCtl(q.epoll, unix.EPOLL_CTL_ADD, q.interrupt, &unix.EpollEvent{
		Events: unix.EPOLLIN,
		Fd:     int32(q.interrupt),
	})
	if err := cmp.Or(errs[:]...); err != nil {
		_ = q.Close() // It fails for whatever was not created.
		return nil, fmt.Errorf("prepare to read FUSE requests: %w", err)
	}
	return q, nil
}

// watchDevice lets the next request, or one that is already pending, wake one receiver.
func (q *Queue) watchDevice(operation int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(q.descriptor)}
	return unix.EpollCtl(q.epoll, operation, q.descriptor, &event)
}

// Receive waits for the next request. It fails with ECANCELED after Interrupt, and ENODEV if the connection is aborted.
func (q *Queue) Receive(request *Request) error {
	for {
		var events [2]unix.EpollEvent
		count, err := unix.EpollWait(q.epoll, events[:], -1)
		switch {
		case err != nil:
		case count > 1 || int(events[0].Fd) == q.interrupt:
			err = unix.ECANCELED
		default:
			err = q.readRequest(request)
		}
		if !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EAGAIN) {
			return err
		}
	}
}

func (q *Queue) readRequest(request *Request) error {
	q.mutex.Lock()
	length, err := unix.Read(q.descriptor, q.buffer)
	if err == nil {
		*request = append((*request)[:0], q.buffer[:length]...)
	}
	q.mutex.Unlock()
	if err == nil && request.isSmallForget() {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(forgetDelay)}, nil) // An interrupted sleep is only shorter.
	}
	return cmp.Or(q.watchDevice(unix.EPOLL_CTL_MOD), err)
}

// Handle passes request to protocol and writes the reply, unless it is EIO and skipFailure returns true.
func (q *Queue) Handle(request *Request, protocol *fuse.ProtocolServer, skipFailure func() bool) error {
	header := request.getHeader()
	pool := &smallBuffers
	switch header.Opcode {
	case opcodeInterrupt:
		return q.writeError(header, unix.ENOSYS) // The kernel sends no further ones.
	case opcodeRead, opcodeReadDirPlus:
		if (*fuse.ReadIn)(unsafe.Pointer(header)).Size > smallPayloadBytes {
			pool = &largeBuffers
		}
	}
	buffer := pool.Get().(*[]byte)
	defer pool.Put(buffer)
	length, status := protocol.HandleRequest([][]byte{*request}, [][]byte{*buffer})
	switch reply := (*fuse.OutHeader)(unsafe.Pointer(unsafe.SliceData(*buffer))); {
	case !status.Ok():
		return q.writeError(header, unix.EIO)
	case length == 0, reply.Status == -int32(unix.EIO) && skipFailure():
		return nil
	}
	_, err := unix.Write(q.descriptor, (*buffer)[:length])
	return ignoreUnknownRequest(err)
}

func (q *Queue) writeError(header *fuse.InHeader, errno unix.Errno) error {
	return ignoreUnknownRequest(
		writeMessage(q.descriptor, fuse.OutHeader{Unique: header.Unique, Status: -int32(errno)}, nil, nil),
	)
}

// ignoreUnknownRequest accepts the failure of a reply to a request that was resent or aborted.
func ignoreUnknownRequest(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// Interrupt makes every call of Receive fail, now and later.
func (q *Queue) Interrupt() error {
	_, err := unix.Write(q.interrupt, binary.NativeEndian.AppendUint64(nil, 1))
	return err
}

// Close must follow the last call of any other method. The connection stays open.
func (q *Queue) Close() error {
	return errors.Join(unix.Close(q.epoll), unix.Close(q.interrupt), unix.Close(q.descriptor), unix.Munmap(q.buffer))
}
