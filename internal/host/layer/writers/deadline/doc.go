// Package deadline makes the kernel reject writes to an overlay from a given time on, with EROFS. BPF programs on the
// kernel's security functions look the overlay up in a map. They are pinned, so they need no process.
//
// This comment also describes the rest of the design that keeps the grace deadline, which is the time at which the
// last renewal of a host's leases stops permitting writes.
//
// # Invariants
//
//  1. No system call that begins after the grace deadline changes a mount. Reads go on.
//  2. A renewal reverses that: the job's open descriptors work again.
//  3. Every overlay that may be writable is in the overlay.Registry, from before its first attachment until it is
//     read-only. So it can be reached by name after `umount --lazy` too.
//  4. At most one process changes the layers. An external enforcer kills the worker and holds the enforcement lock,
//     for which the next worker waits.
//
// No history depends on the first: the control service rejects a checkpoint with a stale epoch, whatever the clocks do.
//
// # Two mechanisms
//
// A write goes from the overlay to ext4 and passes no process, so only the kernel can stop it while every process of
// the daemon is dead. That is the BPF deadline of this package, without which a daemon starts only if the operator has
// set bpf_deadline = false. The worker extends each overlay's entry at every renewal, and sets it to 0 to stop writes
// at once.
//
// The programs belong to the BPF security module if the kernel has that enabled. Otherwise they are tracing programs,
// which the kernel skips while a preempted task of the same processor is inside the same program.
//
// The read-only switch (layer.Layer.SetReadOnly) always follows. It makes the superblock read-only, or, while a file is
// open for writing, sets ext4's immutable flag on every inode (package immutable). It does what the programs cannot:
// it waits for running writes, stops stores through existing mappings, and covers a skipped program.
// Without the programs it is the only mechanism, and begins early by its estimated duration.
//
// Stores to an unlinked file, and to the lock table of an SQLite or LMDB database, go on. A reader makes them, and
// neither kind of file holds data of the workspace.
//
// # Who makes the switch
//
//	Process     Acts when                                                    Code
//	worker      the lead before the deadline begins, or a lease is lost      mount.Manager.runEnforcer
//	supervisor  no heartbeat has confirmed that the worker is on time        supervisor.Enforcer
//	watchdog    the supervisor is dead or silent, and the worker is dead,    host.watchdogProcess
//	            stopped or past the time that it has recorded
//
// The last two are the external enforcers. Both run layer.Enforcer, which needs neither the lower filesystem nor the
// mounts' records, and makes every overlay read-only. The next worker reverses that for the leases that it renews.
//
// # Lock order
//
// The enforcement lock, mount.Mount.accessMutex, the layer's lifetime lock, its mountMutex, and last the mutex of its
// entry in the Table. That one is never held across a call that can block, so a stalled disk delays no renewal.
package deadline
