# A drain dropped owners and FIFOs without the warnings of `unmount`

**Found** by a model tester. `host drain --unmount` exited with 0 and no warning, and the next mount had neither a changed owner nor a FIFO.

**Cause.** Each mount is saved and unmounted under a call of its own, whose warnings nothing read.

**Fix.** The drain returns them with the workspace's name, up to 20, and logs all. An error has no warnings, so a drain that fails for one mount adds those of the others to its message.

**Cost.** None.

**Test.** `TestDrainWarnsOfWhatItCannotPreserve`.
