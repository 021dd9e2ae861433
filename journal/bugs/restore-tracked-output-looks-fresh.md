# A restored output that git tracks can look fresh if over 64 MiB of the base are newer, and the restore only warns

This bug is open. It is the price of [an exemption](../restore-time-modes.md) from the default mode's rejection.

**How it shows.** A generated file is committed, and is older than its input in the restore's target. The restore gives it a new mtime. The input needs a newer one, and so does every other newer file, each at the cost of a copy-up.
Beyond 64 MiB of copies, or half of the free space, the input keeps its mtime, and make does not rebuild the output. `git checkout` has the same result.

**Why it stays.** On a trunk that has been followed for days, nearly every source is older than 64 MiB of files. A rejection would fail each rollback of an edit there, and a higher limit would only make those slow first.
A fix needs new mtimes without a copy-up. The lower filesystem is shared by all forks of a snapshot, so it cannot show them.

Leaving the file its stored mtime is no fix either. The same file can be an input of an excluded output or of a cache that was built from the abandoned version, and must then look newer than now. Without a new mtime for its own input, no value is right for both, and nothing says which role it has.

**Mitigation.** `--mtimes=stored`.

**Test.** `TestTrackedOutputStaysStaleBeyondTheCopyLimit` is expected to fail.
