# A read-only mapping of a snapshot file that is no database keeps the old bytes after a write to that file.

The manual lists it as a difference from ext4, and a model's review counted it as a wrong result.

**Cause.** overlayfs maps the lower file, and a later copy-up does not move the mapping.

**Open.** The lower file's pages are shared by all forks of the snapshot, so they cannot be updated for one. The only remedy is a copy-up before the open, which databases get.
The kernel announces a mapping only after that open, so every file would have to be copied at its first read, with a sync each, and forks would share no page.

An experiment on Linux 7.3, with a plain overlay, tried the one later moment at which a daemon could act: a copy-up between the open and the `mmap`. `pread` on the descriptor then gave the new bytes, and a mapping that was made
afterwards still gave the old ones. `ovl_mmap` of 6.1 and 6.12 always maps the file that the open chose. So no hook on `mmap` or on the write can help, and an open does not say whether a mapping will follow.

**Mitigation.** `--copy-up PATTERN` gives the matching files the copy-up that [databases get](../database-mappings.md). Such a mount holds every open, which for databases was measured at 224 instead of 41 ms for 1,000 files.
Holding only the matching files' opens would need their list, and for a pattern such as `*.idx` that is a walk of the whole snapshot in each fork. So the option is off by default.
The kernel reports the path in the job's namespace. The daemon takes the suffix of it that leads to the same inode in the overlay, so the directories above the mount match no pattern.

Test of the option: `TestCopyUpPatternsMakeMappingsSeeLaterWrites`. Expected to fail: `TestReadOnlyMappingOfAnyFileSeesLaterWrites`.
