# An edit during a restore's wait was older than a restored output

A model tester found it. [The fix for milliseconds](restored-mtimes-below-tool-resolution.md) had caused it, and was in no release.

**How it showed.** A restore of 4,000 files with distinct mtimes waited 4 s. A job edited an input meanwhile, and the restored output was then 2.6 s newer than the edit. make kept it, and nothing warned.
The wait also reported no progress, so the same restore with `--timeout 1s` ended as `outcome_unknown`.

**Cause.** The window of live mtimes began at the plan and reached up to 20 s into the future, while the mount was writable.

**Fix.** The plan places both the long window and one of 10 ms, from the same start. The restore waits before it stages anything, and then compares the mount with its save (`selectWindow`).
If nothing has changed, every later write follows the long window. Otherwise it takes the short one, which precedes those writes, and warns that tools which compare milliseconds may miss the order.
The wait reports progress every 100 ms. A restore that is canceled in it has stored no view, so the next one no longer waits for the rest of its window.

| Option | Verdict |
|---|---|
| Give the edited files the present time after the wait | It races with the job's writes, and loses their order among themselves |
| Wait, and then save and plan again | The files of the wait lengthen the new window, so a busy job could prolong it without end |
| Shorten the wait | N distinct milliseconds between the request and the return take N ms. An earlier start could precede an output outside the mount |
| Take the short window after a write (chosen) | One comparison, and the mtimes of the release for a busy mount |

**Cost.** The wait no longer overlaps the staging. A restore whose window exceeds 10 ms takes two more captures, and reads the files that a job has written since the save. A job that writes all the time, if only a log, gets the wait and the warning.

**What remains.** As before the long window, a write between the save and the end of the plan can be older than a restored file. It now gives the warning if the window is long.
A write during the wait for the next second, which a Python or Ruby file can need, is older too.

**Tests.** `TestEditDuringTheWaitForAWindowIsNewerThanARestoredOutput` and `TestWaitForAWindowReportsProgressAndEndsWithItsContext`.
My first versions used synctest. They passed with the package and crashed alone, because a pooled zstd encoder keeps a channel of the bubble that first used it.
