# Checking a layer without the tracker before it is deleted

## Problem

Model testers found [several](bugs/checkpoint-drops-files-after-restore.md) [ways](bugs/mapping-in-new-directory-missed.md) in which the tracker took an unsaved change for saved. `unmount` ended with a full scan,
but compared that with the tracker's committed tree, so it repeated the mistake and deleted the only copy.

## Design

The last comparison uses a new tracker, which has no hints and no earlier tree. Its capture is relative to the base, so the preview hashes every file of the layer, and the result is compared with the head itself.
If they differ, the mount's own tracker is reset. `unmount --checkpoint` then saves and compares again, and after a plain `unmount` the next checkpoint has the change.

Resetting the mount's tracker in every case was rejected: after each rejected `unmount`, every `status` would read the whole layer.

An `unmount` now reads all saved files of its layer, and the head's directories above them. If those are in no cache during a store outage, it gives `unavailable`. `discard` and `run --rm` compare nothing.

`TestUnmountFindsChangesThatEveryCheckpointHasMissed` switches on a deliberate bug that drops every incremental change.

That comparison has since [moved behind the call](unmount-reads-after-the-call.md), except on a draining host. A difference now keeps the layer for a rescue.
