package inode

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// PathHash identifies a path inside any snapshot. The root's is zero. It is cryptographic because jobs choose names,
// and two paths with one inode would leak writes into each other through overlayfs.
type PathHash [16]byte

// Join returns the hash of the entry called name in the directory whose hash is p.
func (p PathHash) Join(name string) PathHash {
	var buffer [len(p) + tree.MaxNameLength]byte
	digest := sha256.Sum256(append(append(buffer[:0], p[:]...), name...))
	return PathHash(digest[:len(p)])
}

// SnapshotID identifies a snapshot's stored root together with the owner that it is shown under.
type SnapshotID [16]byte

// ComputeSnapshotID returns the SnapshotID of root. It is part of the format of layers, as ComputeLinkID is.
func ComputeSnapshotID(root tree.Entry, owner Owner) SnapshotID {
	digest := sha256.Sum256(fmt.Appendf(tree.EncodeRoot(root), "/%d:%d", owner.UID, owner.GID))
	return SnapshotID(digest[:])
}

// HolderType is the Type of the directory that holds a snapshot's root. It is not a type of stored entries.
// The kernel holds that inode for as long as any overlay of the snapshot exists.
const HolderType tree.Type = 0

// Owner is the user and group of every inode of an attached snapshot.
type Owner struct{ UID, GID uint32 }

// Key is everything needed to serve a request about an inode. Equal keys share an inode and its page cache.
//
// Ref includes the locator. So a snapshot only ever uses inodes whose locators are its own, and it does not matter
// whether the snapshot that first looked one up still exists. The names of a hard link must be one inode although
// their locators may differ, so that inode belongs to one snapshot and has the locator of any of its names.
type Key struct {
	Ref     tree.Ref
	ModTime tree.Timestamp
	// Path holds the tree.FileID instead if LinkCount is not 0.
	Path PathHash
	// Snapshot is zero for an inode that snapshots share. It is set for a snapshot's root, a hard link, and a directory
	// whose Ref.HasLinks is true, from which the hard links inherit it.
	Snapshot SnapshotID
	Owner    Owner
	Mode     uint32
	// LinkCount is 0 unless the inode is a hard link. DeriveChild gives it the stored count, which can be wrong.
	LinkCount uint32
	Type      tree.Type
}

// DeriveChild returns the key of an entry of the directory k.
func (k *Key) DeriveChild(entry *tree.Entry) Key {
	child := Key{
		Ref: entry.Ref, ModTime: entry.ModTime, Path: k.Path.Join(entry.Name),
		Owner: k.Owner, Mode: entry.Mode & tree.ModeMask, Type: entry.Type,
	}
	if entry.Ref.HasLinks {
		child.Snapshot = k.Snapshot
	}
	// Only a malformed tree has a link in a shared directory. It is shown as a file with one name.
	if entry.Link != nil && k.Snapshot != (SnapshotID{}) {
		child.Snapshot = k.Snapshot
		child.Path = PathHash(entry.ComputeFileID())
		child.LinkCount = entry.Link.Count
	}
	return child
}

func (k *Key) isSameInode(other *Key) bool {
	if k.LinkCount > 0 {
		return other.LinkCount > 0 && k.Path == other.Path && k.Snapshot == other.Snapshot
	}
	return *k == *other
}

// ComputeLinkID returns the ID of a hard link. Overlayfs names the modified copy of a hard link after its ID,
// so this function is part of the format of layers.
func (k *Key) ComputeLinkID() ID {
	digest := sha256.Sum256(append(k.Snapshot[:len(k.Snapshot):len(k.Snapshot)], k.Path[:]...))
	return ID(binary.LittleEndian.Uint64(digest[:])) | linkBit
}

// ComputeNumber returns st_ino. It depends on path, content and metadata only, so it survives FORGET and is the same on
// every host. It leaves the top four bits clear for the xino feature of overlayfs.
func (k *Key) ComputeNumber() uint64 {
	var buffer [64]byte
	data := append(append(buffer[:0], k.Path[:]...), k.Ref.Digest[:]...)
	data = binary.LittleEndian.AppendUint64(data, uint64(k.ModTime.Seconds))
	data = binary.LittleEndian.AppendUint32(data, k.ModTime.Nanoseconds)
	data = binary.LittleEndian.AppendUint32(data, k.Mode)
	const firstNumber = 2
	return xxhash.Sum64(data)>>5 + firstNumber
}

// hash is part of the table's format. The seed keeps a job from choosing names that share a bucket.
func (k *Key) hash(seed uint64) uint64 {
	if k.LinkCount > 0 {
		return uint64(k.ComputeLinkID())
	}
	var buffer [64]byte
	data := append(append(buffer[:0], k.Path[:]...), k.Snapshot[:]...)
	for _, word := range [...]uint64{
		seed, k.Ref.Locator.Pack.Nonce ^ binary.LittleEndian.Uint64(k.Ref.Digest[:]),
		uint64(k.ModTime.Seconds)<<30 ^ uint64(k.ModTime.Nanoseconds), uint64(k.Owner.UID)<<32 | uint64(k.Owner.GID),
	} {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return xxhash.Sum64(data)
}
