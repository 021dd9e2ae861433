# A nested `run` executed its command in the outer job's fork, and reported its own as saved

A model tester found this. The outer job's path was the generated path of a deleted workspace, and the inner `run` reused that name.

There were two causes. The inner fork [got the outer job's path](job-mount-path-leads-to-own-fork.md). And `run` took any overlay at its mount's path for its fork.
It now compares the mount id in the overlay's source, also when it decides which mount to leave visible.

`TestMountsOfAJobDoNotLeadToItsOwnFork` in `test/recipes` shows it. The suffix alone makes that test pass, so the comparison has no test of its own. The tester's reproduction passes.
