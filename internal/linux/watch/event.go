package watch

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

type filesystemID [2]int32

type event struct {
	mask       uint64
	thread     int
	filesystem filesystemID
	// parent and name are the entry through which the object was reached, if the kernel knows one.
	parent Inode
	name   []byte
	object Inode
	// directory is parent, or the object if that is a directory with no entry. It is 0 for a change of a link count.
	directory Inode
}

// Offsets in struct fanotify_event_info_fid, whose ext4 file handle starts with the inode number.
const (
	filesystemOffset   = 4
	handleLengthOffset = 12
	handleOffset       = 20
)

// parseEvent decodes the first event in buffer. It returns a length of 0 if there is no complete event.
func parseEvent(buffer []byte) (parsed event, length int) {
	order := binary.NativeEndian
	if len(buffer) < unix.FAN_EVENT_METADATA_LEN {
		return event{}, 0
	}
	length = int(order.Uint32(buffer))
	if length < unix.FAN_EVENT_METADATA_LEN || length > len(buffer) {
		return event{}, 0
	}
	parsed.mask = order.Uint64(buffer[8:])
	parsed.thread = int(order.Uint32(buffer[20:]))
	for records := buffer[unix.FAN_EVENT_METADATA_LEN:length]; len(records) >= handleOffset+8; {
		recordLength := int(order.Uint16(records[2:]))
		nameOffset := handleOffset + int(order.Uint32(records[handleLengthOffset:]))
		if recordLength > len(records) || nameOffset > recordLength || nameOffset < handleOffset+8 {
			break
		}
		parsed.filesystem = filesystemID{
			int32(order.Uint32(records[filesystemOffset:])), int32(order.Uint32(records[filesystemOffset+4:])),
		}
		inode := decodeHandle(records[handleOffset:])
		name, _, _ := bytes.Cut(records[nameOffset:recordLength], []byte{0})
		// An event on a directory itself has the name ".".
		isDirectory := records[0] == unix.FAN_EVENT_INFO_TYPE_DFID_NAME
		if isDirectory {
			parsed.directory = inode
		}
		if isDirectory && string(name) != "." {
			parsed.parent = inode
			parsed.name = name
		} else {
			parsed.object = inode
		}
		records = records[recordLength:]
	}
	return parsed, length
}
