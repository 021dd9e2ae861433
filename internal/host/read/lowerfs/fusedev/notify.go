package fusedev

import (
	"errors"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Values of enum fuse_notify_code.
const (
	notifyInvalidateEntry = 3
	notifyStore           = 4
	notifyResend          = 7
)

// Resend requeues every request that a server has read and not replied to. A request that a live server is still
// handling is delivered twice, and one of the two replies fails with ENOENT.
func (c *Connection) Resend() error {
	return c.notify(notifyResend, nil, nil)
}

// InvalidateEntry drops the dentry for name in the directory parent, and every unused dentry below it.
// It takes the parent's inode lock, so a request handler must not call it. parent must have no subdirectory that
// snapshots share: while the lock is held, another snapshot's lookup of that subdirectory fails with ESTALE.
func (c *Connection) InvalidateEntry(parent uint64, name string) error {
	body := fuse.NotifyInvalEntryOut{Parent: parent, NameLen: uint32(len(name))}
	err := c.notify(notifyInvalidateEntry, ViewBytes(&body), append([]byte(name), 0))
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// StorePages puts the start of a file into the page cache; it fails with ENOENT if the kernel has no such inode.
// It locks each page, so it waits for the reply to any READ of those pages.
func (c *Connection) StorePages(node uint64, data []byte) error {
	body := fuse.NotifyStoreOut{Nodeid: node, Size: uint32(len(data))}
	return c.notify(notifyStore, ViewBytes(&body), data)
}

// Reply answers the request unique with success. It fails with ENOENT if that request has had a reply.
func (c *Connection) Reply(unique uint64, payload []byte) error {
	return c.write(fuse.OutHeader{Unique: unique}, nil, payload)
}

func (c *Connection) notify(code int32, body, payload []byte) error {
	return c.write(fuse.OutHeader{Status: code}, body, payload)
}

func (c *Connection) write(header fuse.OutHeader, body, payload []byte) error {
	raw, err := c.Device.SyscallConn()
	if err != nil {
		return err
	}
	var writeErr error
	err = raw.Control(func(device uintptr) {
		writeErr = writeMessage(int(device), header, body, payload)
	})
	return errors.Join(err, writeErr)
}

func writeMessage(device int, header fuse.OutHeader, body, payload []byte) error {
	header.Length = uint32(int(unsafe.Sizeof(header)) + len(body) + len(payload))
	_, err := unix.Writev(device, [][]byte{ViewBytes(&header), body, payload})
	return err
}

// ViewBytes returns the memory of a protocol structure, which is its wire format.
func ViewBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
