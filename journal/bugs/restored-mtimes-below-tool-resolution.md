# A restore ordered mtimes more finely than Java's and Node's tools compare them

A model tester found it with Maven, `tsc -b` and `javac`. [Tools that compare seconds](restored-mtimes-share-a-second.md) are still affected.

**How it showed.** A job builds, edits an input, checkpoints, builds and restores. The next build kept the old output, and nothing warned. A class file and its newer source were 10 µs apart after the restore, in 3 of 3 rounds.

**Cause.** `placeWindow` put all live mtimes within 10 ms, so they were 1 ms apart only if there were at most nine.

**Fix.** With `ordered`, each millisecond that has a stored mtime gets a live millisecond of its own. Its mtimes lie 2 ns apart in the first half of it, because Java truncates and Node rounds. The restore waits until the last has passed.
A view therefore stores an offset for each mtime, in format version 2. Version 1 is still read.

| Option | Verdict |
|---|---|
| Extend the window into the past | An output outside the mount can be as new as the request, and no restored file may be older |
| Extend it into the future, and do not wait | The job's next edit would be older than a restored output |
| 1 ms for each distinct mtime | It needs no new format. But recent kernels give nearly every file its own mtime, so the wait would exceed the time in which the job wrote the files |
| 1 ms for each distinct millisecond (chosen) | The wait is at most that time |

**Limit.** The window has at most 20,000 milliseconds. Beyond that the newest 10,000 and those after the longest gaps stay apart, and the restore warns. My first limit, 10,000, made a restore warn whose 16,384 copies were within the 64 MiB for an exact order.

**Cost.** No file is rebuilt that was not before. A restore takes longer. Three runs each, one build after the other, on a machine with a load average above 300:

| Restored | Before | After |
|---|---|---|
| One file | 0.5 to 1.9 s | 0.3 to 1.8 s |
| A directory of the base with 1,000 files, each a second apart | 0.4 to 0.9 s | 2.0 to 3.3 s |
| Directories with 11,000 such files | 1.2 to 1.4 s | 12.9 to 14.7 s |

An edit during the wait could be older than a restored output, which [a later fix](restore-wait-hides-edit.md) ended. `now`, `stored`, an advance and a restore of paths keep their window of 10 ms.
My first version took a window that starts late, after an earlier one, for another host's clock, and did not wait. The mount has no checkpoint during a wait.
A replay's window is as long, so it can reach later writes, which [then keep their order too](replay-postdates-later-edit.md).

**Tests.** `TestLiveTimesKeepTheirOrderInWholeMilliseconds`, and the others in `window_test.go`.
