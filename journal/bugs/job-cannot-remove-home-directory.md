# `rm -r ~/build` in an isolated job empties the directory, and then fails with `EBUSY`

This bug is open. Nothing is lost.

**Cause.** `HOME` is an overlay in [an isolated job](../job-isolation.md), so that its hidden entries are private. Each existing directory that is not hidden is a bind mount on that overlay, and the kernel neither removes nor renames a mount point of the caller's namespace.

The reverse layout, a shared `HOME` with a mount on each hidden entry, would leave a new hidden directory shared. That is where a build daemon keeps its state at its first start.

**Mitigation.** `rm -rf ~/build/*`, or `--no-isolation`.

**Test.** `TestJobCanRemoveADirectoryOfItsHome` is expected to fail.
