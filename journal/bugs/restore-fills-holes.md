# A restore fills the small holes of a sparse file, and can then give `no_space`

This bug is open. A model tester found it. Nothing is lost.

**How it shows.** A file has 1,000 blocks of 4 KiB, 1 MiB apart, and takes 4 MB in a mount with `--max-bytes 64MiB`. After its deletion the mount cannot return to its own checkpoint, although the layer is empty.

**Cause.** A snapshot has holes only of whole chunks, and `writeContent` writes every other chunk in full. So a block can take 256 KiB.

**A fix to try.** Skip each aligned block of zeros within a chunk. Exports use the same writer, so its cost for dense files needs a measurement first.

**Mitigation.** Fork the checkpoint.

**Test.** `TestRestoredFileKeepsItsSmallHoles` is expected to fail.
