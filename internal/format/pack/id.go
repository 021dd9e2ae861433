// Package pack defines the immutable files in the object store: their names, their frames, and references into them.
package pack

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// ID names a pack. The random nonce makes it unique even if a restored catalog repeats the other fields.
type ID struct {
	Workspace uint64
	Epoch     uint64
	Attempt   uint64
	Nonce     uint64
}

// NewID returns an unused ID for one attempt to publish a checkpoint. It names no bundle.
func NewID(workspace, epoch, attempt uint64) ID {
	for {
		var nonce [8]byte
		_, _ = rand.Read(nonce[:]) // crypto/rand.Read never returns an error.
		id := ID{Workspace: workspace, Epoch: epoch, Attempt: attempt, Nonce: binary.BigEndian.Uint64(nonce[:])}
		if _, hasBundle := id.GetBundle(); !hasBundle {
			return id
		}
	}
}

// NewProbeID returns the ID of an object that only tests the store. No workspace has the id 0.
func NewProbeID(createdAt time.Time) ID { return NewID(0, 0, uint64(max(createdAt.Unix(), 0))) }

// GetProbeTime returns the argument of NewProbeID, to the second.
func (id ID) GetProbeTime() (createdAt time.Time, isProbe bool) {
	return time.Unix(int64(id.Attempt), 0), id.Workspace == 0
}

// GetKeyPrefix returns the prefix of the store keys of all packs of a cluster.
func GetKeyPrefix(clusterID string) string { return clusterID + "/packs/" }

// GetWorkspaceKeyPrefix returns the prefix of the store keys of the packs that one workspace has uploaded.
func GetWorkspaceKeyPrefix(clusterID string, workspace uint64) string {
	prefix, _, _ := strings.Cut(ID{Workspace: workspace}.String(), "-")
	return GetKeyPrefix(clusterID) + prefix + "-"
}

// String returns the ID as it appears in its store key.
// The first component spreads consecutive workspaces over the store's key partitions.
func (id ID) String() string {
	return fmt.Sprintf("%02x/%d-%d-%d-%016x", id.Workspace%256, id.Workspace, id.Epoch, id.Attempt, id.Nonce)
}

// Key returns the pack's key in the store.
func (id ID) Key(clusterID string) string { return GetKeyPrefix(clusterID) + id.String() }

// ParseKey is the inverse of ID.Key. It rejects every other key, such as another cluster's.
func ParseKey(clusterID, key string) (ID, error) {
	var id ID
	var partition uint64
	name := strings.TrimPrefix(key, GetKeyPrefix(clusterID))
	_, err := fmt.Sscanf(name, "%x/%d-%d-%d-%x", &partition, &id.Workspace, &id.Epoch, &id.Attempt, &id.Nonce)
	if err != nil || id.Key(clusterID) != key {
		return ID{}, errcode.InvalidArgument.Errorf("key %q does not name a pack of cluster %q", key, clusterID)
	}
	return id, nil
}

// Compare orders IDs by workspace, epoch, attempt and nonce.
func (id ID) Compare(other ID) int {
	return cmp.Or(
		cmp.Compare(id.Workspace, other.Workspace),
		cmp.Compare(id.Epoch, other.Epoch),
		cmp.Compare(id.Attempt, other.Attempt),
		cmp.Compare(id.Nonce, other.Nonce),
	)
}
