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

**Open.** Before Linux 6.15 nothing records a failure while the daemon and the watchdog are both dead, or in the last moment before a power loss. On any kernel, a disk that also fails the write of the error
looks like a power loss, and so does the second failure of a device that is mounted again without `e2fsck`. In each case no `fsync` of the lost data has succeeded, and its job has ended with the boot.
An attempt examined the layers at every mount that no recorded sync preceded. The marked test then passed, but a plain power loss made a healthy layer with a preallocated file read-only
(`TestFailureOfAnImageOutlastsItsMount`). The disk holds the same in both cases, so it was undone.

`e2fsck -f` on a healthy volume counts as a failure, [unless the daemon had stopped cleanly](clean-fsck-fails-healthy-layer.md). A device now stops at a failed write, as an image does.

Tests: `TestFailureOfAnImageOutlastsItsMount`, `TestFailureOfADeviceOutlastsItsMountAndFsck`, `TestSealRecordsAFailedWriteThatAbortsNoJournal`,
`TestWriteThatFailsAfterACrashOutlastsAReboot`, `TestRepeatedFailureOfAnIdleImageOutlastsItsMount`.
The tester's reproduction passes, with an image and with a device. `TestFailedWriteThatNothingRecordsOutlastsAReboot` is expected to fail.
