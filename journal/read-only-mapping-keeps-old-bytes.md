# A read-only mapping of a snapshot file that is no database keeps the old bytes after a write to that file.

The manual lists it as a difference from ext4, and a model's review counted it as a wrong result.

**Cause.** overlayfs maps the lower file, and a later copy-up does not move the mapping.

**Open.** The lower file's pages are shared by all forks of the snapshot, so they cannot be updated for one. The only remedy is a copy-up before the open, which databases get.
The kernel announces a mapping only after that open, so every file would have to be copied at its first read, with a sync each, and forks would share no page.

Test, expected to fail: `TestReadOnlyMappingOfAnyFileSeesLaterWrites`.
