package store

import (
	"math"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// The limits hold on every back end, so that a store can be copied to another.
const (
	MaxKeyLength     = 400 // Garage on LMDB rejects a key near 512 bytes.
	MaxSegmentLength = 200
)

// CheckKey returns an InvalidArgument error unless key consists of segments joined by "/".
// A segment has the characters A-Z, a-z, 0-9, ".", "_" and "-", and does not start with ".".
// Callers must also never use a key that is a directory of another key, such as "a" and "a/b".
func CheckKey(key string) error {
	if len(key) > MaxKeyLength {
		return errcode.InvalidArgument.Errorf("store key has %d bytes, the limit is %d", len(key), MaxKeyLength)
	}
	for segment := range strings.SplitSeq(key, "/") {
		if segment == "" || segment[0] == '.' || len(segment) > MaxSegmentLength ||
			strings.ContainsFunc(segment, isForbidden) {
			return errcode.InvalidArgument.Errorf(
				`store key %q: each segment needs 1 to %d characters of A-Z a-z 0-9 . _ - and must not start with "."`,
				key, MaxSegmentLength)
		}
	}
	return nil
}

// CheckKeys returns the first error of CheckKey.
func CheckKeys(keys []string) error {
	for _, key := range keys {
		if err := CheckKey(key); err != nil {
			return err
		}
	}
	return nil
}

// CheckPrefix returns an InvalidArgument error unless prefix is the start of a valid key.
func CheckPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	return CheckKey(strings.TrimSuffix(prefix, "/"))
}

// CheckRange returns an InvalidArgument error unless the arguments are valid for Store.Get.
func CheckRange(key string, offset, length int64) error {
	if offset < 0 || (length <= 0 && length != ToEnd) || length > math.MaxInt64-offset {
		return errcode.InvalidArgument.Errorf(
			"store key %q: offset %d and length %d are not a byte range", key, offset, length,
		)
	}
	return CheckKey(key)
}

// ClampLength returns how many bytes Get returns for offset and length from an object of size bytes.
func ClampLength(size, offset, length int64) int64 {
	remaining := max(size-offset, 0)
	if length == ToEnd {
		return remaining
	}
	return min(length, remaining)
}

func isForbidden(character rune) bool {
	switch {
	case character >= 'a' && character <= 'z', character >= 'A' && character <= 'Z',
		character >= '0' && character <= '9':
		return false
	default:
		return character != '.' && character != '_' && character != '-'
	}
}
