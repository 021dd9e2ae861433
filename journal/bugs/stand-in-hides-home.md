# A job without root lost its `HOME` if its path had to be created below a directory that it could search but not list.

A model tester gave `/home` the mode 0711, and ran a checkpoint that had been saved in another user's missing home. In the job, `/home` held nothing else. 0.2.0 has it too.

**Cause.** A path that the caller may not create gets a read-only stand-in for its deepest ancestor, which shows that ancestor's entries. A denied listing was taken for a directory in which nothing can be reached.

**Fix.** If the directory can be searched, `run` exits with 125 and asks for another path. Showing only the entries that lead to `HOME` and `PATH` lost by reasoning: the others would still vanish silently.

**Cost.** Such a run needs `--at`, or an existing directory at its path, even if it uses none of those entries.

Test: `job.TestDirectoryThatCannotBeListedGetsNoStandIn`. The tester's reproduction passes.
