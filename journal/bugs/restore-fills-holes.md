# A restore filled the small holes of a sparse file, and could then give `no_space`

A model tester found it. Nothing is lost.

**How it shows.** A file has 1,000 blocks of 4 KiB, 1 MiB apart, and takes 4 MB in a mount with `--max-bytes 64MiB`. After its deletion the mount cannot return to its own checkpoint, although the layer is empty.

**Cause.** A snapshot has holes only of whole chunks, and `writeContent` wrote every other chunk in full. So a block can take 256 KiB.

**Fix.** The writer skips each aligned block of 4 KiB of zeros within a chunk. Exports use it too.

**Cost.** One comparison for each block, which ends at its first byte that is not zero. A chunk with no such block is still one write. A file that was written with blocks of zeros comes back sparse, as it already did with chunks of zeros.

**Tests.** `TestRestoredFileKeepsItsSmallHoles` and `TestRestoredFileHasItsBytesWhereverItsZerosAre`.
