package fusedev

import (
	"fmt"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// MaxReplyBytes is the largest payload that a READ or READDIRPLUS request asks for.
	MaxReplyBytes = 1 << 20
	// MaxRequestBytes is the buffer size for reading one request: the kernel's minimum, as nothing is ever written.
	MaxRequestBytes = 8 << 10

	// readAheadBytes is the kernel's read-ahead window in a file.
	readAheadBytes = 512 << 10

	protocolMajor = 7
	// protocolMinor is the version that introduced FUSE_NOTIFY_RESEND.
	protocolMinor = 40
	// maxBackgroundRequests bounds the read-ahead requests that the kernel has outstanding.
	maxBackgroundRequests = 512
)

var requiredCapabilities = []struct {
	flag          uint64
	name, release string
}{
	{fuse.CAP_ASYNC_READ, "FUSE_ASYNC_READ", "2.6.16"},
	{fuse.CAP_EXPORT_SUPPORT, "FUSE_EXPORT_SUPPORT", "2.6.27"},
	{fuse.CAP_READDIRPLUS, "FUSE_DO_READDIRPLUS", "3.9"},
	{fuse.CAP_NO_OPEN_SUPPORT, "FUSE_NO_OPEN_SUPPORT", "3.14"},
	{fuse.CAP_PARALLEL_DIROPS, "FUSE_PARALLEL_DIROPS", "4.7"},
	{fuse.CAP_MAX_PAGES, "FUSE_MAX_PAGES", "4.20"},
	{fuse.CAP_CACHE_SYMLINKS, "FUSE_CACHE_SYMLINKS", "4.20"},
	{fuse.CAP_NO_OPENDIR_SUPPORT, "FUSE_NO_OPENDIR_SUPPORT", "5.1"},
	{fuse.CAP_EXPLICIT_INVAL_DATA, "FUSE_EXPLICIT_INVAL_DATA", "5.2"},
}

// selectCapabilities returns the flags of the INIT reply, given those that the kernel offers.
func selectCapabilities(offered uint64) (uint64, error) {
	selected := fuse.CAP_INIT_EXT | offered&fuse.CAP_HAS_RESEND
	for _, capability := range requiredCapabilities {
		if offered&capability.flag == 0 {
			return 0, errcode.Unsupported.Errorf("this kernel lacks %s, added in Linux %s: run Linux 6.1 or newer",
				capability.name, capability.release)
		}
		selected |= capability.flag
	}
	return selected, nil
}

// negotiate replies to the kernel's INIT request. No server depends on the request's contents,
// so none has to replay it.
func (c *Connection) negotiate(device int) error {
	buffer := make([]byte, MaxRequestBytes)
	if _, err := unix.Read(device, buffer); err != nil {
		return fmt.Errorf("read FUSE INIT: %w", err)
	}
	request := (*fuse.InitIn)(unsafe.Pointer(&buffer[0]))
	flags, err := selectCapabilities(request.Flags64())
	if err != nil {
		return err
	}
	c.CanResend = flags&fuse.CAP_HAS_RESEND != 0
	reply := fuse.InitOut{
		Major:               protocolMajor,
		Minor:               protocolMinor,
		MaxReadAhead:        readAheadBytes,
		Flags:               uint32(flags),
		Flags2:              uint32(flags >> 32),
		MaxBackground:       maxBackgroundRequests,
		CongestionThreshold: maxBackgroundRequests * 3 / 4,
		MaxWrite:            MaxRequestBytes / 2,
		TimeGran:            1,
		MaxPages:            uint16(MaxReplyBytes / os.Getpagesize()),
	}
	if err := writeMessage(device, fuse.OutHeader{Unique: request.Unique}, ViewBytes(&reply), nil); err != nil {
		return fmt.Errorf("reply to FUSE INIT: %w", err)
	}
	return nil
}
