// Package lifecycle decides what happens next to one mount. It does no I/O, takes no lock and reads no clock: package
// mount observes, asks, and carries out the answer. There are two decisions:
//
//   - GetNextStep moves a mount through the stages of its durable record, from its request to its release.
//   - State.GetAction keeps the overlay's access in line with the lease. The scripts in testdata show its races.
//
// # Stages
//
// A mount has one record, whose file name holds its record.Stage. A call commits a stage, and the mount's reconciler
// then runs steps until GetNextStep has none. The call itself, its repetition, the recovery after a restart and the
// periodic sweep all run that same loop, so it does not matter which of them gets there, or where a crash falls.
//
//	Requested ──▶ Opening ──▶ Mounted ──▶ Unmounted
//	    │            │           │            │
//	    └────────────┴─────┬─────┴────────────┘
//	                       ▼
//	    Removed, Abandoned, Discarded or Deleting ──▶ no record
//
// The four ended stages differ only in what happens to the workspace.
//
// # Invariants
//
//  1. The disk names a mount from before the request for its lease until the catalog has confirmed its release. The
//     catalog takes a mount that a host neither claims nor reports as ended for that of a stalled original, and keeps
//     its pins until an operator acts. So no restart and no reboot leaves such a mount. Until the record's first flush,
//     which follows the lease, a note in the request log does that. A note that outlasts the record becomes a request
//     that the catalog lacks.
//  2. Only the process that made a request, or a repetition of it, knows that no job has had its mount. Any other may
//     run on a copy of the disk, whose original went on. A restart therefore finishes a Requested mount that the
//     catalog has, and never releases it, unless its owner process has exited.
//  3. A process records a request only once it has had a session. The session of a copy then fences it, so a mount
//     that the copy has not found in the catalog never gets a lease.
//  4. A job writes only once the record has the mount's base, durably. The layer can then be opened with no catalog.
//  5. A layer is deleted only in an ended stage, and its record only once that deletion is durable. A layer that a
//     power loss brought back without a record would be kept.
//  6. No call returns a mount before the stage Mounted. That rename is not flushed, so Opening proves nothing alone: a
//     failed repetition removes a mount only if its layer is unchanged, and a workspace only if it has no checkpoint.
//  7. The catalog deletes a workspace only for the mount whose discard ended its last lease. So a mount that may
//     delete its workspace stays claimed until it has reported its end, through outages and restarts.
//  8. No call returns a mount before its staged packs are copied or stored. Build copies them first. A power loss may
//     delete copies, so each other recovered mount copies again in the background, and a repetition waits for that.
//     Until then the mount gains no write access, so no job starts on files that an outage can make unreadable.
//
// spec/mount.pml checks the first four against lost replies, power losses, copies and restores of the catalog.
//
// # Lock order
//
// A reconciler's stepLock comes first, and is held for a whole step. The locks of the Mount follow, in the order of
// its fields, and then the reconciler's mutex and that of the mount table, which are never held during I/O. A call
// commits the stage of an open Mount without stepLock, so a slow step delays no unmount and no discard.
package lifecycle
