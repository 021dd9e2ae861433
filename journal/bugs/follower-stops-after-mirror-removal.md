# The follower stopped for good when its mirror was removed

A model tester found it. After `rm -rf ~/.cache`, each round printed "lstat …: no such file or directory; trying again". The process lived on, so no supervisor restarted it.

**Cause.** Only the start created and locked the directory.

**Fix.** Each round compares the lock file's path with the open file. If they differ, the follower creates and locks the directory again, and initializes it.
Unlike the start, it accepts a directory with other files, because a git that ran during the removal can leave some.

A removal of only some objects has [its own fix](follower-keeps-half-removed-mirror.md).

**Cost.** Two `stat` calls in each round.

**Test.** `TestFollowerRecreatesARemovedMirror`, which times out without the fix.
