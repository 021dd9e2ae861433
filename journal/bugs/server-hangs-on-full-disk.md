# A server that started on a full disk logged only "starting", and neither exited nor said why

**Found** by a model tester, in two runs. A test with an injected `ENOSPC` shows the wait. With real full disks the developer's runs gave an exit or a panic instead, depending on the free blocks.

**Cause.** Pebble's `Open` flushes the log's WAL, and retries a failed flush forever. The server learned of the error, but looked only after `Open` had returned.

**Fix.** The start fails with that error, after 2 s at most.

**Wrong guess.** The first version exited at once. But a retry can succeed once Pebble has deleted obsolete files, after which the next start works, and that version never got there.

**Test.** `TestOpenFailsIfTheLogCannotBeFlushed`.
