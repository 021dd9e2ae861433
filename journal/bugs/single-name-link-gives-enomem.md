# After a restart of its host, a changed file that had been a hard link gave `ENOMEM`, and so did a listing of its directory.

A model developer found it with a random test of operations, exclusions and restarts, in 1 of 6 seeds. That seed failed every time. The first guess, a shortage of memory on the loaded machine, was wrong.

## Cause

An excluded name keeps its entry when the file's other names are removed, so a snapshot can have a hard link with one name. The mount shows it with `st_nlink` 1, and with the node id of a hard link.
Overlayfs records that id at the copy-up, but makes no entry in its index. After a restart the host loads only the ids of the index, and it answers any other hard link's id [with `ENOMEM`](../hard-links.md#one-inode-in-the-mount), so that the kernel never separates a file's names.

## Fix

The handle of a hard link that has one name in its snapshot is stale, like that of an ordinary file. Those ids come from the snapshot's link counts, at the first unknown handle.

Giving such a file an ordinary id would not have helped existing layers. Loading the ids before each mount would have made every such mount wait for the store.

`TestOnlyRemainingNameOfAHardLinkSurvivesARestart` failed without the fix, and the seed passes.

## With the store down

That fix still gave `ENOMEM` while the counts were not cached and the store was down, although the changed file is whole in the layer. A better error is not possible: the kernel turns every other one into `ESTALE`.

Now any unknown handle is stale while an attached snapshot cannot be counted. That separates no names, because the inode table has every id of a mounted overlay's index: the host loads them before the mount,
a later copy-up follows a lookup, and the table keeps both across workers. `ENOMEM` was only a second defence, and remains one whenever the counts are known. Each such handle first waits for one attempt to read the counts.

`TestChangedHardLinkWithOneNameIsReadWhileLinksCannotBeCounted` failed without this. `TestChangedHardLinkStaysOneFileWhileLinksCannotBeCounted` shows that a file with two names stays one through an eviction, a new worker and an outage.

## The fix split a file's names

A model tester gave such a file two more names, restarted the host, and read the original in another fork between their lookups. They became two inodes: a second `flock` was granted, and `cp` of one over the other emptied the file.

The handle was stale only until any fork looked the file up, because a hard link's id is a hash. Overlayfs hashes an inode by its origin if that decodes, and otherwise by the upper inode.
A hard link with one name now gets an ordinary id, which no later connection issues again. The stale answer above stays for layers that have recorded the old id, and nothing revives that id except another layer's index.

`TestNewNamesOfAHardLinkWithOneNameStayOneFileAfterARestart` in `test/e2e` shows it.
