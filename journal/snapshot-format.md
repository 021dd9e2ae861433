# Snapshot format

## Problem

A job on a cold host reads about 25 packages one after another, and cannot say in advance which. With 25 ms per store request,
every dependent round trip per package adds 0.6 s to a target of 0.5 s. The format therefore decides the main number. It must also
make a small checkpoint one PUT, and keep digests independent of history.

Prototype figures that went in: a median file of 1.4 KB and a mean of 4 KB; 3.8x compression; SHA-256 at 1.2 GB/s a core, with BLAKE3
only 1.2 to 1.4x faster on 4 KB; a git index of 156 MB of which under 8 MB of chunks differ after a commit.

## Decisions, with what lost

These were settled by reasoning before any code existed. `pack-layout.md` has the measurements that followed.

**Locators in the tree, not in an index.** A global index is one more round trip or a large download, and one more thing to lose.
The cost is a dependency in the writer: a directory cannot be encoded until its children's frames are compressed and placed. That shaped
the builder into three stages (walk, read and compress in parallel, place in order).

**A parent knows where its child's whole subtree is.** The starting design had trees apart from data and nothing more. Entering a package
would then cost one round trip for its node, one per level of subdirectory, and one for the data. Options:

| Option | Round trips per package | Cost |
|---|---|---|
| Trees apart, no hints | 2 to 4 | |
| Trees between the data, in one range | 1 | `find`, `diff`, `git status` and the collector would fetch all file data |
| Trees apart, and a `Layout` in the parent's entry (chosen) | 1, as two parallel requests | 15 to 40 bytes per directory entry |

The layout also measures scattering for free: a subtree with more than six extents is due for a rewrite.

**Files share frames; nodes do not.** A node that shared a frame with its children would need that frame's compressed length in order to
be encoded. Nodes are mostly digests, so they would gain little anyway.

**Our own chunker.** The starting design named go-cdc-chunkers. Chunk boundaries are part of every large file's digest, so they cannot follow a
library's version, and the format page has to specify them anyway. Skipping holes also needs a function from a buffer to a length, not a stream.
The function is 15 lines.

**Zeros are not stored, rather than holes.** A digest must not depend on whether a filesystem reports a hole. The chunker never cuts a run of
zeros, so the builder can emit whole chunks of a hole without reading them and arrive at the digest of the dense file. A test compares both.

**Leaf boundaries come from names, with a minimum of 128 entries.** With no minimum, an ordinary directory of 20 files would sometimes be two
leaves and an index: one more round trip. The splitter's only state is the count since the last boundary, so a leaf that no edit touches is
passed through unread. One edit in a directory of 100,000 entries, together with an insertion in a 64 MB file, reads under 30 objects and uploads under 400 KB.

**A symlink's target is a blob.** Inline targets would save a read, but the lower filesystem's inode records have a fixed size.

**No deduplication of small files within a snapshot.** It would point one package into another's range. Reuse is by path: against the head, the base, and
any named reference. That one mechanism serves `import --base`, `restore`, `rescue` and sharing between workspaces.
