# Read-only mappings of a snapshot's database

## Problem

A read-only SQLite connection with `mmap_size` saw none of 2,000 updates by another process. `ovl_mmap` maps the file that the descriptor opened, and for a read-only open that is the lower one.
`read` follows a later copy-up; a mapping cannot. So the copy must exist before the open.

## Options

The snapshot has 5,000 files and 20 databases of 1 MB. Times are medians of 15 alternating runs with their ranges, in a warm fork, on Linux 7.3 at a load near 200.

| Option | Result |
|---|---|
| Nothing | Fork 65 ms [42-110]; reading 1,000 other files 41 [25-143] |
| Copy every database up at mount | 141 ms [111-537] more for each fork, in proportion to their size |
| Hold every open with fanotify, and read its header | Reading 1,000 files 224 ms [154-375] |
| **Hold the opens of the databases only** | Fork 56 ms [46-89]; reading 49 [23-83] |
| Make `mmap` fail with `FOPEN_DIRECT_IO`, so that SQLite falls back to `read` | Not built. It needs OPEN requests, which the kernel turns on for the whole connection, and LMDB has no fallback |
| Copy up from the lower filesystem's LOOKUP or GETATTR | Not built. Forks share those answers, and a request does not name its overlay |
| Store the writer's pages into the lower inode | Not built. Forks share that inode, and the store would follow the commit |

A build marks files with an SQLite or LMDB header, and the directories above them, outside the digest. A mount must not wait for the store to find them, so it starts with the third option
and narrows to the fourth in the background. With the root's node in memory and no database below it, there is no mark at all.

## Which path `--copy-up` matches

A permission event has only the opener's path. The first version matched its suffixes, and a tester (a model) showed that an anchored pattern then missed a file below a bind mount of a subdirectory, or with a second hard link.
The daemon now reads the mount's root from the opener's `mountinfo`, remembers it by mount id, and verifies the inode number at the resulting path on every open. The first open of any hard link lists the base's matching links.
Reading `mountinfo` for each open was rejected, since it grows with the host's mounts. File handles would need `nfs_export`. Copying every hard link would copy all of a pnpm store. None of those was measured.
A hard link is still missed under its other name if only a directory's rename has made its first name match.

## What is left

- Any reader copies the database, `rg` included, because a permission event does not say that a mapping will follow. SQLite's default open, for writing, always did.
- Other mapped files still miss writes. Covering them means copying up every file that is read.
- The kernel allows every open while no worker holds the fanotify group, and a copy-up fails in a full or read-only layer. `status` reports both.
  It cannot name the reader: a mapping causes no event, and `/proc/PID/maps` shows the overlay's file whichever layer backs it.
- Release 0.1.0 marked no file. Finding its databases means reading the header of every file, which is the third option above, so the upgrade has a step for them.
