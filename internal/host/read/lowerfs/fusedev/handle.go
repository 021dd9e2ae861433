package fusedev

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// handleType is FILEID_INO64_GEN: the high and the low half of a node id, and a generation.
const handleType = 0x81

// OpenNode opens an inode of the mount by its node id, with the flags of open(2). It needs CAP_DAC_READ_SEARCH.
// If the kernel does not hold the inode, it sends a LOOKUP of ".", so a request handler must not call OpenNode.
func (c *Connection) OpenNode(node uint64, generation uint32, flags int) (int, error) {
	mount, err := unix.Open(c.MountPoint, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer func() { _ = unix.Close(mount) }()
	var handle []byte
	for _, word := range [...]uint32{uint32(node >> 32), uint32(node), generation} {
		handle = binary.NativeEndian.AppendUint32(handle, word)
	}
	return unix.OpenByHandleAt(mount, unix.NewFileHandle(handleType, handle), flags)
}
