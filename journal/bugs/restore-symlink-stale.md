# After a restore had changed a symlink, an output that was built through it looked fresh

Found by a model tester. The symlink got a new mtime, but make reads that of the file which it leads to.

The restore now resolves each changed symlink in the target, and treats the file, or every file below the directory, as restored.
Later mounts do the same. A symlink that leaves the mount or reaches an excluded path gets a warning, because a restore may not
touch those files. The cost is their copy-up, within the limits of [restore-stale-build](restore-stale-build.md).

Test: `TestNoBuildIsStaleAfterARestore`, with a file and a directory. The tester's reproduction passes.
