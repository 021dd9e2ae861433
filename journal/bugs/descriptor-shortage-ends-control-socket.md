# A control socket never returned if the worker had no free descriptor when it had to create it again

A model developer saw this in the code, and a test on a real cluster showed it: after an `unmount` that was `busy` during a shortage, the job could make no checkpoint until the next worker.

**Cause.** An unmount closes the socket, and a rejected one creates it again, as a new worker does. A failure was retried only for a mount that was read-only.

**Fix.** A lack of descriptors, memory or space is retried too, at most 4 s apart. The test for a stale socket also took `EMFILE` for "nobody listens", and so could delete a live one; it now fails.

**Test.** `TestControlSocketReturnsAfterADescriptorShortageInAnUnmount` fails without the fix.
