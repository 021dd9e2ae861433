package fusedev

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Values of enum fuse_opcode.
const (
	opcodeRead        = 15
	opcodeInterrupt   = 36
	opcodeReadDirPlus = 44
)

// A reply buffer has room for a payload, the header and any fixed-size body.
const (
	replyOverheadBytes = 512
	smallPayloadBytes  = 128 << 10
)

var (
	smallBuffers = sync.Pool{New: func() any { return allocateReplyBuffer(smallPayloadBytes) }}
	largeBuffers = sync.Pool{New: func() any { return allocateReplyBuffer(MaxReplyBytes) }}
)

func allocateReplyBuffer(payloadBytes int) *[]byte {
	buffer := make([]byte, payloadBytes+replyOverheadBytes)
	return &buffer
}

var Spin time.Duration

// Request is a request in wire format. Queue.Receive reuses its memory.
type Request []byte

// Queue reads and answers a connection's requests through the Go runtime's poller. It is safe for concurrent use.
type Queue struct {
	file       *os.File
	raw        syscall.RawConn
	descriptor int
	// buffer is guarded by the file's read lock. It is locked in memory, because the kernel fails a request with EIO if
	// it has to fault in a page of a reader that has just been killed.
	buffer []byte
}

// OpenQueue returns a Queue with its own descriptor.
func (c *Connection) OpenQueue() (*Queue, error) {
	descriptor, err := unix.FcntlInt(c.Device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the FUSE descriptor: %w", err)
	}
	err = unix.SetNonblock(descriptor, true)
	q := &Queue{file: os.NewFile(uintptr(descriptor), "/dev/fuse"), descriptor: descriptor}
	if err == nil {
		q.raw, err = q.file.SyscallConn()
	}
	if err == nil {
		q.buffer, err = unix.Mmap(-1, 0, MaxRequestBytes, unix.PROT_READ|unix.PROT_WRITE,
			unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_LOCKED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("prepare to read FUSE requests: %w", err), q.file.Close())
	}
	return q, nil
}

// Receive waits for the next request. It fails after Interrupt, and when the connection is aborted.
func (q *Queue) Receive(request *Request) error {
	var readErr error
	err := q.raw.Read(func(descriptor uintptr) bool {
		var length int
		length, readErr = unix.Read(int(descriptor), q.buffer)
		if Spin > 0 && readErr == unix.EAGAIN {
			for start := time.Now(); readErr == unix.EAGAIN && time.Since(start) < Spin; {
				length, readErr = unix.Read(int(descriptor), q.buffer)
			}
		}
		if readErr == nil {
			*request = append((*request)[:0], q.buffer[:length]...)
		}
		return !errors.Is(readErr, unix.EAGAIN)
	})
	return errors.Join(err, readErr)
}

// Answer passes request to protocol and writes the reply, unless it is EIO and skipFailure returns true.
func (q *Queue) Answer(request *Request, protocol *fuse.ProtocolServer, skipFailure func() bool) error {
	header := (*fuse.InHeader)(unsafe.Pointer(unsafe.SliceData(*request)))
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
	return ignoreUnknownRequest(writeMessage(q.descriptor, fuse.OutHeader{Unique: header.Unique, Status: -int32(errno)}, nil, nil))
}

// ignoreUnknownRequest accepts the failure of a reply to a request that was resent or aborted.
func ignoreUnknownRequest(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// Interrupt makes every call of Receive fail, now and later.
func (q *Queue) Interrupt() error { return q.file.SetReadDeadline(time.Unix(0, 1)) }

// Close must follow the last call of any other method. The connection stays open.
func (q *Queue) Close() error { return errors.Join(q.file.Close(), unix.Munmap(q.buffer)) }
