# Finding a layer's changes

## Problem

A checkpoint must cost its changes with 200,000 saved files in the layer, and miss nothing. Prototype figures: a scan of that
layer takes 133 ms on 8 threads. A fanotify mark on the layer's filesystem slows creates by 10%, misses mmap stores and names only
one hard link; marks on the overlay do not work. `F_SETLEASE(F_RDLCK)` fails exactly when a writer has the file open.

## Design

The tracker keeps the upper tree in memory as immutable nodes, in two versions that share what is equal: the latest scan and the
last committed capture. Events only choose which names to examine. A failed checkpoint, `status` and git's hook therefore all
just advance the first version, and nothing has to be undone.

- **Mappings.** An open is an event too. An opened file is tested with a lease, and examined in every scan while it has a writer.
- **Hard links.** Events carry the inode, and an index gives all of its names.
- **Renames.** A directory shows its upper entries over one lower directory, which follows from the opaque and redirect
  attributes. Any two directories with the same lower one differ only by upper entries. So inode numbers merely pick a good origin,
  and their reuse cannot give a wrong answer.
- **Installs.** Events inside a directory that was created since the last scan are dropped, since it is listed anyway. That keeps
  a package install from overflowing the hints.
- **Coarse ctimes.** A file whose ctime is in the current tick is not trusted until a later scan, or a freeze that outlasts
  the tick. The test uses ext4 with 128-byte inodes, which has whole-second ctimes on any kernel.
  The first version took a ctime beyond the coarse clock for one from the future, and trusted it. But since Linux 6.13 a fine-grained timestamp on any
  filesystem is a floor for all later ones, so in the first milliseconds of a second a ctime is ahead of that clock. A second edit of equal size in that
  second was then not saved. CI showed it once; a test that raises the floor at the start of a second failed 8 times of 8. The bound is now the precise clock.
  Only a device with 128-byte inodes was affected: older kernels have no floor, and newer ones give other devices fine-grained ctimes.

## Figures (loaded shared machine)

| | Time |
|---|---|
| Capture of three edits with 20 / 200,000 saved files, p50 | 0.48 / 0.54 ms |
| Forced full scan of 200,000 files, testing each for writers | 1,504 ms |
| The same, testing only files with an event or a new signature (under perf) | 846 ms |
| The same, with the volume's mount kept open (layer-volumes.md) / at a lower load | 604 / 216 ms |

| Creating 20,000 files | No events | Events | Cost |
|---|---|---|---|
| Reader on Go's poller | 1,247 ms | 1,948 ms | 56% |
| Reader in `poll(2)`, sleeping 2 ms between reads | 1,224 ms | 1,443 ms | 18% |

The first reader also slept between reads, but Go's poller stays registered meanwhile, so each event made the writer wake a thread.

## What the model test found

With 30 seeds, two checkpoints differed from the mount in one directory's mtime. Both seeds passed once the model accounted for this:
a rename that needs a whiteout and fails with `ENOTEMPTY` changes the source directory's mtime, with no event. No name or
content is affected, and the next full scan saves it. It is listed among the limits.

The tests fail when watched files, open events, or the tick rule are removed one at a time.

## The redirect limit

Moving a base directory to another parent stores its full path, and overlayfs refuses more than `redirect_max` (256) bytes with
`EXDEV`. A rename within one parent stores only the name, and works at any depth. The limit is a module parameter with no mount
option, so the daemon leaves it alone and the manual says how to raise it.
