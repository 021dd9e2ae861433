// Package view records how a mount shows the files that a restore has put in place.
//
// A restored file must look new to build tools, and must still be saved with its stored mtime. So a restore gives each
// stored mtime a live one, in the same order, and captures translate it back. A restore also brings directories of the
// base back without copying them, as grafts: the lower filesystem serves them under a private name, with live mtimes,
// and the overlay redirects to that name.
package view

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

const (
	mountPrefixLength = 8
	// GraftPrefix and an index make the name of a graft in the staging directory.
	GraftPrefix = "graft-"
)

// ID names a View. Its first half identifies the mount, and the other is random.
type ID [16]byte

func getMountPrefix(mountID string) []byte {
	digest := sha256.Sum256([]byte(mountID))
	return digest[:mountPrefixLength]
}

func newID(mountID string) ID {
	var id ID
	_, _ = rand.Read(id[:]) // It never fails.
	copy(id[:], getMountPrefix(mountID))
	return id
}

// GetDirectoryName returns the name, in the mount's root, of the restore's staging directory.
func (id ID) GetDirectoryName() string { return exclude.StagingPrefix + hex.EncodeToString(id[:]) }

// ParseDirectoryName is the inverse of GetDirectoryName.
func ParseDirectoryName(name string) (id ID, isValid bool) {
	if !exclude.IsStagingName(name) {
		return id, false
	}
	_, err := hex.Decode(id[:], []byte(name[len(exclude.StagingPrefix):]))
	return id, err == nil
}

// View belongs to one restore, and is immutable once it is in a Set. It lives as long as its mount.
type View struct {
	ID ID
	// Base is the digest of the root directory that the grafts are part of.
	Base   object.Digest
	Grafts []Graft
	// StoredTimes and Offsets are sorted and distinct. The live mtime of StoredTimes[i] is Start + Offsets[i].
	StoredTimes []tree.Timestamp
	Start       time.Time
	Offsets     []time.Duration
	// A file whose name matches one of KeptPatterns, and whose mtime is before KeptBefore, keeps its stored mtime,
	// unless it has other names.
	KeptPatterns []string
	KeptBefore   tree.Timestamp
}

// Graft is a directory of the base.
type Graft struct {
	Path  string
	Entry tree.Entry
}

// CompareTimes orders timestamps.
func CompareTimes(a, b tree.Timestamp) int {
	return cmp.Or(cmp.Compare(a.Seconds, b.Seconds), cmp.Compare(a.Nanoseconds, b.Nanoseconds))
}

// MatchName reports whether name matches one of patterns, which have the syntax of path.Match.
func MatchName(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // An invalid pattern matches nothing.
		return isMatch
	})
}

// GetLiveTime returns the mtime that the mount shows for entry.
func (v *View) GetLiveTime(entry *tree.Entry) tree.Timestamp {
	index, isFound := slices.BinarySearchFunc(v.StoredTimes, entry.ModTime, CompareTimes)
	isKept := entry.Type == tree.File && entry.Link == nil && CompareTimes(entry.ModTime, v.KeptBefore) < 0 &&
		MatchName(v.KeptPatterns, entry.Name)
	if !isFound || isKept {
		return entry.ModTime
	}
	return tree.NewTimestamp(v.Start.Add(v.Offsets[index]))
}

// GetResidueTime returns the mtime of a directory that the restore would have removed, had it not held excluded files.
func (v *View) GetResidueTime() tree.Timestamp { return tree.NewTimestamp(v.Start) }

// GetEnd returns the latest live mtime.
func (v *View) GetEnd() time.Time {
	if len(v.Offsets) == 0 {
		return v.Start
	}
	return v.Start.Add(v.Offsets[len(v.Offsets)-1])
}

// NewUniformOffsets returns count Offsets that are step apart.
func NewUniformOffsets(count int, step time.Duration) []time.Duration {
	offsets := make([]time.Duration, count)
	for index := range offsets {
		offsets[index] = time.Duration(index+1) * step
	}
	return offsets
}

func (v *View) getStoredTime(live tree.Timestamp) tree.Timestamp {
	if index, isFound := slices.BinarySearch(v.Offsets, live.Time().Sub(v.Start)); isFound {
		return v.StoredTimes[index]
	}
	return live
}

// GetGraftName returns the name of Grafts[index] in the staging directory.
func GetGraftName(index int) string { return GraftPrefix + strconv.Itoa(index) }

// FindGraft is the inverse of GetGraftName. It returns nil for any other name.
func (v *View) FindGraft(name string) *Graft {
	index, err := strconv.Atoi(strings.TrimPrefix(name, GraftPrefix))
	if err != nil || index < 0 || index >= len(v.Grafts) || name != GetGraftName(index) {
		return nil
	}
	return &v.Grafts[index]
}
