package watch

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func encodeEvent(mask uint64, parent Inode, name string, object Inode) []byte {
	order := binary.NativeEndian
	encoded := make([]byte, unix.FAN_EVENT_METADATA_LEN)
	order.PutUint64(encoded[8:], mask)
	appendRecord := func(recordType byte, inode Inode, name string) {
		record := append(make([]byte, handleOffset+8), name+"\x00"...)
		record[0] = recordType
		order.PutUint16(record[2:], uint16(len(record)))
		order.PutUint32(record[filesystemOffset:], 7)
		order.PutUint32(record[handleLengthOffset:], 8)
		order.PutUint32(record[handleOffset:], uint32(inode))
		encoded = slices.Concat(encoded, record)
	}
	appendRecord(unix.FAN_EVENT_INFO_TYPE_DFID_NAME, parent, name)
	appendRecord(unix.FAN_EVENT_INFO_TYPE_FID, object, "")
	order.PutUint32(encoded, uint32(len(encoded)))
	return encoded
}

func FuzzParseEvent(f *testing.F) {
	f.Add(encodeEvent(unix.FAN_CREATE, 12, "name", 13))
	f.Add(encodeEvent(unix.FAN_ATTRIB|unix.FAN_ONDIR, 12, ".", 12))
	f.Fuzz(func(t *testing.T, buffer []byte) {
		parsed, length := parseEvent(buffer)
		require.LessOrEqual(t, length, len(buffer))
		require.NotContains(t, parsed.name, byte(0))
		newHints().addEvent(&parsed)
	})
}

func newTestGroup() (*Group, *Subscription) {
	subscription := &Subscription{hints: newHints()}
	owner := &filesystem{rootInode: 2, subscriptions: map[Inode]*Subscription{2: subscription}}
	return &Group{filesystems: map[filesystemID]*filesystem{{7, 0}: owner},
		threads: map[int]*threadState{}}, subscription
}

func TestEventsInsideNewDirectoryAreDropped(t *testing.T) {
	group, subscription := newTestGroup()
	group.deliverEvents(slices.Concat(
		encodeEvent(unix.FAN_CREATE|unix.FAN_ONDIR, 12, "new", 20),
		encodeEvent(unix.FAN_CREATE|unix.FAN_MODIFY, 20, "created", 21),
		encodeEvent(unix.FAN_MOVED_TO, 20, "moved", 15),
	))
	require.Equal(
		t, map[Inode]map[string]EntryEvents{12: {"new": unix.FAN_CREATE | unix.FAN_ONDIR}}, subscription.hints.Entries,
	)
	require.Equal(t, map[Inode]struct{}{15: {}, 20: {}}, subscription.hints.Inodes)
}

func TestQueueOverflowMakesHintsIncomplete(t *testing.T) {
	group, subscription := newTestGroup()
	overflow := make([]byte, unix.FAN_EVENT_METADATA_LEN)
	binary.NativeEndian.PutUint32(overflow, unix.FAN_EVENT_METADATA_LEN)
	binary.NativeEndian.PutUint64(overflow[8:], unix.FAN_Q_OVERFLOW)
	group.deliverEvents(overflow)
	require.True(t, subscription.hints.Incomplete)
}
