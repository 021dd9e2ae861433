// Package backup keeps the catalog in the object store, as full copies and as the log of the changes since.
//
// # Objects
//
//	parts/, manifests/          A backup: a point that an operator restores by its name.
//	log/parts/, log/manifests/  A base: a full copy from which a restore replays the log.
//	log/segments/ID/            The log ID: committed Raft entries of one generation, in compressed segments.
//
// A manifest is written last, so a backup or base without one does not exist. A full backup has parts of its own.
// An incremental one is only a manifest, which repeats the part digests of a base and names a later end in its log.
//
// # Invariants
//
// spec/backup_log.pml checks the first four.
//
//  1. A log has one history. A Position has a digest of all entries up to it, and a segment names the Position that it
//     continues. A leader continues a log only if its own entries have the digest of that log's last segment. A restore
//     checks every digest, so segments may overlap, as those of a deposed leader do, and cannot mix two histories.
//  2. A manifest is written only after the log has every entry of its base. So no later leader can continue the log
//     with entries that differ from those in the base.
//  3. A log has no gap. A leader writes a segment only after the previous one is confirmed, and repeats the last one of
//     its predecessor, whose PUT may be in doubt. If Raft has truncated an entry that the store lacks, the leader
//     starts a new log with a new base, so neither commits nor truncation ever wait for the store.
//  4. The end of the log has its packs. A DELETE of packs follows Shipper.Flush, so the end has the commands that made
//     them garbage. The exception is a store that rejects the segments, and the audit of a restore covers that.
//     A DELETE that has no record either waits until an operator has deleted the log.
//  5. PruneLog keeps the parts and segments that any manifest needs.
//
// The end of the log may show packs as staged that the store never got. A restored catalog rolls their workspaces back,
// as a recovered one does. A backup has no such pack, and the newest one keeps its packs from the collector.
//
// # Locks
//
// Shipper.slot is held while the log is opened or a segment is written, and Shipper.mutex only to copy a few fields.
// A base is written under neither, so that segments continue beside it. mutex may be taken under slot.
package backup
