# A checkpoint lacked a write to a hard link that an earlier checkpoint had saved at two sets of paths

Found by a model tester's random test of captures. A job moved an excluded directory with hard links, and created another under
the old name. The checkpoint kept the old entries there, and also saved the excluded ones below the new path, with the same link.
A fork shows all of them as one file. After a write through an old name, and a move that made a copy a saved path, its checkpoint
had the base's content there.

The capture found a file's names by following `Link.Next`, and took a cycle of the right length as complete. The copies lead into
that cycle, but nothing leads to them.

The first fix searched again whenever a move revealed an unknown name. A second test then failed: once the pattern is removed, a
copy is a saved path with no move. So the search now always visits every hard link of the base, which [hard-links](../hard-links.md)
had rejected for its cost.

That cost falls on a capture that meets a new hard link of the base. With 100,000 names in 4,000 cached directories, four such
checkpoints took 71 to 188 ms, against 78 to 115 ms before, on a loaded machine. A cold host must fetch those directories once,
and could not in a store outage. [A count at mount time](hard-link-checkpoint-needs-store.md) has since replaced that search.

Tests: `TestCheckpointHasAWriteToACopiedHardLinkThatWasMoved` and
`TestCheckpointHasAWriteToACopiedHardLinkThatIsNoLongerExcluded`. Both lose the write with the fix undone. The tester's seed passes.
