package pack

import (
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// MaxFlushCount bounds the key numbers that the servers use for one staged pack, from each flush base.
const MaxFlushCount = 32

// GetNumberedKey returns one of the pack's keys in the store. Number 0 is Key, which only the host writes.
// The servers write a staged pack under a new number for each try, because no key may be written twice.
func (id ID) GetNumberedKey(clusterID string, number uint64) string {
	if number == 0 {
		return id.Key(clusterID)
	}
	return id.Key(clusterID) + "." + strconv.FormatUint(number, 10)
}

// ParseNumberedKey is the inverse of ID.GetNumberedKey. It rejects every other key.
func ParseNumberedKey(clusterID, key string) (id ID, number uint64, err error) {
	prefix := GetKeyPrefix(clusterID)
	name, suffix, _ := strings.Cut(strings.TrimPrefix(key, prefix), ".")
	number, _ = strconv.ParseUint(suffix, 10, 64) // The comparison below rejects an invalid suffix.
	id, err = ParseKey(clusterID, prefix+name)
	if err != nil || id.GetNumberedKey(clusterID, number) != key {
		return ID{}, 0, errcode.InvalidArgument.Errorf("key %q does not name a pack of cluster %q", key, clusterID)
	}
	return id, number, nil
}
