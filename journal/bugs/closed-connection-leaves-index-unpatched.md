# A store that closed its connections left `.git/index` with the wrong owner, also after the outage

Found by a model tester. A host had cached both ends of an imported index and not its middle, and the store then closed connections without a reply.
A fork that root does not own read uid 0 in every entry, and so did each later fork of that snapshot and owner. Without the fsmonitor, `git diff-files` listed 100,000 of 100,000 files.

**Cause.** The HTTP client's `io.EOF` stayed in the error's chain up to the index scanner, which took it for the end of the file. A file that ends early is "no index", and the filter cached an empty patch for it.

**Fix.** No error of `snapshot.Reader` wraps `io.EOF` or `io.ErrUnexpectedEOF`. That covers every parser of a snapshot's files, so the scanner did not change. The read now gives `EIO` in the outage, and the right bytes afterwards. It costs nothing.

**The other comparisons.** The rest read local files, pipes of child processes or their own streams, except one. A restore of the catalog reads its archive from the store, and called every failed read `corrupt`
("the archive ends before its checksum"), which would send an operator to an older backup. It now keeps the class `unavailable`.

**Wrong guesses.** The reproduction first passed on the unfixed code. The servers now keep the list of resident packs, so the emptied cache had filled itself again; the script has to delete that list.
The first test passed without the fix too, because its source also failed the reads of the two ends. Hiding `io.EOF` in every classified error was rejected, since it changes every caller for the sake of one.

**Tests.** `TestClosedConnectionLeavesNoIndexUnpatched`, `TestClosedConnectionIsNoEndOfFile` and `TestFailedDownloadIsNoCorruptArchive`. Each fails without its fix.
