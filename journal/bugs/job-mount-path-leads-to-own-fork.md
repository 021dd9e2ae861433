# A job that mounted its parent got a path that led to its own fork

A model tester found this in the two stages of the recipes. The job of `tine run build` has its fork at the generated path of `build`. Its `tine mount build` was given that same path, beneath the fork.
Reads gave the job's own edits, writes went to its fork, and `unmount --checkpoint` succeeded without them.

A generated path was never compared with the caller's view. It now gets its random suffix if it lies at or below the path of a job that the caller belongs to.
It does so too if the caller is in a job and any job holds that directory, because a cover can remain on it; that case has no test. If the caller's fork covers the whole mount directory, the call is rejected, except for `run`, which takes its fork from the daemon.

Adding the suffix for every caller while any job holds the path would move a parent away from its virtualenv whenever a child runs.

`TestMountsOfAJobDoNotLeadToItsOwnFork` in `test/recipes` shows it. The tester's reproduction passes.
