// Package requestlog remembers, across crashes, the ids of the requests that a host may have carried out.
//
// The control service knows each request's outcome. This log only lets a host that cannot ask it tell a repeated request,
// whose outcome is unknown, from a new one, which is refused with certainty.
package requestlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

const (
	// Capacity is the number of ids that the log keeps.
	Capacity = 1 << 16
	// A slot is a serial number and an id's hash. Slots never straddle a sector, so none is torn.
	slotSize = 16
)

// Log is a ring of slots in a file of fixed size, so it needs no journal commit and works on a full disk.
// It is safe for concurrent use. A hash collision only turns a certain refusal into an unknown outcome.
type Log struct {
	file *os.File

	mutex      sync.Mutex
	nextSerial uint64
	slots      []uint64
	indexes    map[uint64]uint32
}

// Open opens or creates the log at path.
func Open(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	data := make([]byte, Capacity*slotSize)
	length, err := file.ReadAt(data, 0)
	if errors.Is(err, io.EOF) {
		if _, err = file.WriteAt(data[length:], int64(length)); err == nil {
			err = file.Sync()
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the request log: %w", err), file.Close())
	}
	l := &Log{file: file, slots: make([]uint64, Capacity), indexes: map[uint64]uint32{}}
	for index := range uint32(Capacity) {
		slot := data[index*slotSize:]
		l.nextSerial = max(l.nextSerial, binary.BigEndian.Uint64(slot)+1)
		if hash := binary.BigEndian.Uint64(slot[8:]); hash != 0 {
			l.slots[index], l.indexes[hash] = hash, index
		}
	}
	return l, nil
}

// Contains reports whether id was added and not removed.
func (l *Log) Contains(id string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isPresent := l.indexes[xxhash.Sum64String(id)]
	return isPresent
}

// Add returns once the ids are durable.
func (l *Log) Add(ids ...string) error {
	var err error
	l.mutex.Lock()
	for _, id := range ids {
		hash := xxhash.Sum64String(id)
		if _, isPresent := l.indexes[hash]; !isPresent {
			err = errors.Join(err, l.writeSlot(uint32(l.nextSerial%Capacity), l.nextSerial, hash))
			l.nextSerial++
		}
	}
	l.mutex.Unlock()
	if err := errors.Join(err, unix.Fdatasync(int(l.file.Fd()))); err != nil {
		return fmt.Errorf("write the request log: %w", err)
	}
	return nil
}

// Remove forgets the id of a request that certainly had no effect. A crash may undo it.
func (l *Log) Remove(id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, isPresent := l.indexes[xxhash.Sum64String(id)]; isPresent {
		_ = l.writeSlot(index, 0, 0) // An id that stays is harmless.
	}
}

func (l *Log) writeSlot(index uint32, serial, hash uint64) error {
	delete(l.indexes, l.slots[index])
	if l.slots[index] = hash; hash != 0 {
		l.indexes[hash] = index
	}
	_, err := l.file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, serial), hash), int64(index)*slotSize)
	return err
}

// Close closes the file.
func (l *Log) Close() error { return l.file.Close() }
