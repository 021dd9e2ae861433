package watch

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// Inode identifies a file of an ext4 filesystem. ext4 reuses a number at once, so the upper half holds the generation.
// Zero means none.
type Inode uint64

// GetNumber returns the inode number that stat reports.
func (i Inode) GetNumber() uint64 { return uint64(uint32(i)) }

// ReadInode returns the Inode of name in the directory parent, or of the descriptor parent if name is empty.
// It follows no symlink.
func ReadInode(parent int, name string) (Inode, error) {
	handle, _, err := unix.NameToHandleAt(parent, name, unix.AT_EMPTY_PATH)
	if err != nil {
		return 0, os.NewSyscallError("name_to_handle_at", err)
	}
	return decodeHandle(handle.Bytes()), nil
}

func decodeHandle(handle []byte) Inode {
	return Inode(binary.NativeEndian.Uint32(handle)) | Inode(binary.NativeEndian.Uint32(handle[4:]))<<32
}

func (i Inode) encodeHandle() unix.FileHandle {
	const handleType = 1 // FILEID_INO32_GEN
	order := binary.NativeEndian
	return unix.NewFileHandle(handleType, order.AppendUint32(order.AppendUint32(nil, uint32(i)), uint32(i>>32)))
}
