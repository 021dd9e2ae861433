# A repeated fork gives `already_exists` for the path of its own first try

**Found by** a model tester, which killed the worker under 32 forking callers. It showed in 4 of 4 runs, after 6 to 93 kills, and once for a mount. One later run with 119 kills, on the same code, missed it.

**How it showed.** The repetition of the request id failed with `"PATH" is at or inside the mount "PATH"`. Nothing was mounted there, and the same request succeeded 3 s later. No client repeats `already_exists`, so the job failed.

**Cause.** A mount's record is written before the call's intent. After a kill between them, the next worker reserves the record's path until its first reconciliation. The repetition found no intent, took itself for a first try, and skipped `endEarlierTries`.

**Fix.** `endEarlierTries` also ends a recovered request of the call's id when there is no intent. Writing the intent first would not do, since a power loss can keep either write without the other.

The tester's script then made 10,229 forks under 146 kills, with no error.

**Cost.** Each fork and mount now compares its request id with those of the host's records, in memory. That was not measured.

**Test.** `TestRepetitionTakesThePathOfATryThatHasNoIntent` fails without the fix, for a fork and a mount. It holds back the session, so the reconciler cannot free the path first.
The test that crashes after each write missed this: it records the intent even after the crash.
