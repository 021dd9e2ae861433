# A global `remote.origin.url` redirected the follower

A model tester saw it once, and a test reproduced it: the follower imported another repository's branch, with no error.

**Cause.** It stored its URL as the mirror's `remote.origin.url`, and fetched `origin`. git takes the first of a remote's URLs, and reads the global configuration first.

**Fix.** It fetches the URL itself. The mirror keeps `origin`, from which forks get theirs.

**Not changed.** Through a gateway, the client reads that `origin` with the user's configuration, so by reading such a setting still names the forks' `origin`.

**Test.** `TestFollowerIgnoresAGlobalOrigin`, which fails without the fix.
