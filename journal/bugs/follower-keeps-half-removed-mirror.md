# The follower kept a mirror that had lost objects

A model tester found it by reading [the fix for a removed mirror](follower-stops-after-mirror-removal.md). If `rm -rf` removes the lock file first, a round can lock the directory again and fetch into it while `rm` still deletes objects.
That race did not repeat in the tester's trials, nor in 4 more. With one object removed by hand, the follower fails, and a restart does not help. A mirror with no object at all recovered by itself.

**Cause.** git takes everything that a ref reaches as present, so no fetch replaces a missing object.

**Fix.** After a failure that no outage explains, the follower checks that all refs are complete. If they are not, it removes the refs and objects, and repeats the round. That also covers a cleaner that removes only old files.

**Rejected.** Emptying the directory when the lock is lost: the same `rm` can still enter the new `objects`.

**Cost.** One walk of the mirror's history for each series of failed rounds, unless the remote or the daemon is unreachable. A successful round has no new work.

**Test.** `TestFollowerReplacesAMirrorThatLacksObjects`, for a failed fetch and a failed import, with both versions of git. It fails without the fix.
