# After a failed disk write and a reboot, a layer that had lost data was writable again, and a checkpoint saved zeros.

A model tester filled a thin disk for one writeback while the daemon was down, and rebooted the host. A file of 64 MiB was then saved with 8 to 48 MiB of zeros.

**Cause.** The only evidence of a lost write was ext4's count of warnings, which ends with the mount.

**Options.** Examining the layers after every unclean stop was rejected. A lost block looks like a preallocated one, so each power loss would have failed every layer
with a preallocated file, and on Linux 6.1 every layer with data.

**Fix.** With `data_err=abort` a failed write aborts the journal, and ext4 carries that into its superblock at the next mount. A volume's root now keeps a checksum of
the superblock's error flag, error count and time of the last check, from when the layers were last examined. If it differs at an open, they are examined again.
The time is included because a boot runs `e2fsck` on a device, which clears the other two. A device now gets `data_err=abort` too. The marker `.unchecked` is synced.

**Wrong guess.** The first test of a device used `remount,abort`. That abort stores no error number in the journal, and `e2fsck` called the filesystem clean. The test now uses a real failed write.

Linux 6.1 and 6.12 did not abort the journal in that test, so they keep no record. Each seal therefore invalidates the checksum if ext4 has an unexplained warning.
A daemon that stops makes a seal, and so does the watchdog of one that has crashed.

That left a reboot between a crash of the daemon and the end of its grace window. In the source of both kernels, the option acts only when a commit waits for the failed pages,
and only if no `fsync` has consumed their error, so no mount option closes the gap but `data=journal`, which writes all data twice. On kernels before 6.15 the watchdog of a dead daemon therefore
opens the volumes, reads their counts of warnings every 0.1 s, and syncs them before it lets go. Holding them matters: the last unmount writes data too, and takes the count with it.
A shutdown makes the watchdog seal at once. The cost is that the layers' disk stays busy for a moment after the last overlay of a crashed daemon has gone.

A second failure after which nothing started a transaction changed no checksum: the flag was still set, and ext4 counts an error only at the next transaction. The journal's own superblock has the
error until the next mount. So it is now read before an image with the flag is mounted, and an error there invalidates the checksum. A boot's `e2fsck` covers a device.

That still left a failure while the daemon and the watchdog were both dead, one in the last moment before a power loss, and a disk that also fails the write of the error.
An attempt examined the layers at every mount that no recorded sync preceded. The marked test then passed, but a plain power loss made a healthy layer with a preallocated file read-only
(`TestFailureOfAnImageOutlastsItsMount`). The disk holds the same in both cases, so it was undone.

**Second fix.** That attempt failed only for its penalty. The evidence now has three levels. A recorded error still fails a layer permanently. A remount with no recorded sync, or a full `e2fsck`, is an
*unclean stop*: the same search runs, the layer stays writable, and its mount's next call is rejected once with the file's name. The volume's root keeps ext4's mount count to tell a remount from a restart of the worker.
The name stays in the layer's record until a caller has been told, so a second reboot does not drop it.

The watchdog's recorder of warnings was deleted with it: what it caught is now an unclean stop. The cost is one walk of the layers after each power loss, and one `corrupt` reply for a layer with a preallocated file,
or on Linux 6.1 with any data. The fault suite's validator accepts that reply once after each power loss.

Tests: `TestFailureOfAnImageOutlastsItsMount`, `TestFailureOfADeviceOutlastsItsMountAndFsck`, `TestSealRecordsAFailedWriteThatAbortsNoJournal`, `TestRepeatedFailureOfAnIdleImageOutlastsItsMount`,
`TestFailedWriteThatNothingRecordsOutlastsAReboot` and `TestWriteThatFailsAfterACrashIsReportedAfterAReboot`.
