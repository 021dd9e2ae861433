package lowerfs

import (
	"context"
	"errors"
	"fmt"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/lowerfs/fusedev"
)

// serveWithLibraryLoop serves the connection with go-fuse's own request loop, until it is aborted.
// That loop expects INIT first, so it gets one over a socket pair, which the device then replaces.
func (f *Filesystem) serveWithLibraryLoop(_ context.Context, h *handler) error {
	const initOpcode = 26
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request := fuse.InitIn{InHeader: fuse.InHeader{Opcode: initOpcode, Unique: 2}, Major: 7, Minor: 40}
	if _, err := unix.Write(pair[0], unsafe.Slice((*byte)(unsafe.Pointer(&request)), unsafe.Sizeof(request))); err != nil {
		return err
	}
	options := &fuse.MountOptions{MaxWrite: fusedev.MaxRequestBytes, DisableSplice: true}
	server, err := fuse.NewServer(h, fmt.Sprintf("/dev/fd/%d", pair[1]), options)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.Dup3(int(f.connection.Device.Fd()), pair[1], unix.O_CLOEXEC), unix.Close(pair[0])); err != nil {
		return err
	}
	server.Serve()
	return errors.New("the FUSE connection was aborted")
}
