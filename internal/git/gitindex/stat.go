package gitindex

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// git stores st_dev and does not compare it, and keeps an entry's stat data until the file changes. So these values
// mark portable stat data: what the file has in every fork of a snapshot, except for its owner. A snapshot stores such
// an entry with the owner 0:0, and a mount shows it with its own.
const (
	PortableDevice = 0x74696e65
	// ConvertedDevice is PortableDevice for an imported file that differs from its blob, as under eol=crlf.
	ConvertedDevice = PortableDevice + 1
)

const (
	statSize    = 40
	ownerOffset = 28
)

// Time is a timestamp, with its seconds truncated to 32 bits.
type Time struct{ Seconds, Nanoseconds uint32 }

// Owner is a file's user and group.
type Owner struct{ UID, GID uint32 }

// Stat is the stat data of an entry. git takes a file as unchanged, without reading it, while lstat gives these values.
type Stat struct {
	ChangeTime, ModTime Time
	Device, Inode       uint32
	Owner               Owner
	Size                uint32
}

// NewStat truncates the result of lstat as git does.
func NewStat(status *unix.Stat_t) Stat {
	return Stat{
		ChangeTime: Time{uint32(status.Ctim.Sec), uint32(status.Ctim.Nsec)},
		ModTime:    Time{uint32(status.Mtim.Sec), uint32(status.Mtim.Nsec)},
		Device:     uint32(status.Dev),
		Inode:      uint32(status.Ino),
		Owner:      Owner{status.Uid, status.Gid},
		Size:       uint32(status.Size),
	}
}

// IsPortable reports whether Device is PortableDevice or ConvertedDevice.
func (s Stat) IsPortable() bool { return s.Device == PortableDevice || s.Device == ConvertedDevice }

// IsSameVersion reports whether both describe one version of one file, whatever its device and owner.
func (s Stat) IsSameVersion(other Stat) bool {
	return s.ChangeTime == other.ChangeTime && s.ModTime == other.ModTime && s.Inode == other.Inode &&
		s.Size == other.Size
}

// parseStat decodes the first statSize bytes of an entry.
func parseStat(data []byte) (stat Stat, mode uint32) {
	getWord := func(index int) uint32 { return binary.BigEndian.Uint32(data[4*index:]) }
	return Stat{
		ChangeTime: Time{getWord(0), getWord(1)},
		ModTime:    Time{getWord(2), getWord(3)},
		Device:     getWord(4),
		Inode:      getWord(5),
		Owner:      Owner{getWord(7), getWord(8)},
		Size:       getWord(9),
	}, getWord(6)
}

// encode returns the first statSize bytes of an entry.
func (s Stat) encode(mode uint32) (encoded [statSize]byte) {
	for index, word := range [...]uint32{
		s.ChangeTime.Seconds, s.ChangeTime.Nanoseconds, s.ModTime.Seconds, s.ModTime.Nanoseconds,
		s.Device, s.Inode, mode, s.Owner.UID, s.Owner.GID, s.Size,
	} {
		binary.BigEndian.PutUint32(encoded[4*index:], word)
	}
	return encoded
}
