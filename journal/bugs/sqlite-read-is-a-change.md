# Only reading SQLite files made `tar` exit with 1, and git and `unmount` report changes.

A model tester read a directory of test fixtures in new forks.

**Cause.** Every first open of a database copied it up, in case it would be mapped. That changes ctimes, and concurrent copy-ups can leave their directory with a new mtime.

**Fix.** The copy-ups of a mount are serialized. An open whose flags are not those of the library makes no copy, and leaves the watch in place: SQLite always sets `O_CLOEXEC`, and neither it nor LMDB sets
`O_NONBLOCK`, `O_NOCTTY` or `O_NOATIME`. Copying at the `mmap` would be exact, but by then the descriptor is bound to the lower file.

**Left.** A reader that opens as SQLite does, such as a Go or Python program, still changes the ctime. That is no unsaved change, and `git status` compares the content, but `git diff-index` lists the file.
A program that maps an SQLite file without the library and without `O_CLOEXEC` is now treated like the reader of [any other file](read-only-mapping-keeps-old-bytes.md).

Test: `TestReadingDatabasesIsNoChange`. The tester's reproduction passes.
