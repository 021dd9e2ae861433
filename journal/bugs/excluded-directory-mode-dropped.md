# `chmod` of an excluded directory was no unsaved change, so `unmount` dropped it.

A model tester's random test found this. The comparison of excluded paths descended into a directory that the head has, and never looked at the directory itself.

It now reports one whose mode differs, or that has an extended attribute. A new mtime counts only if no change below the directory explains it; otherwise every build output would list its directory too.
Files were right, since any copy-up counts for them. It costs nothing.

`TestModeAndModTimeOfExcludedDirectoryAreReported` shows it. The tester's reproduction passes.
