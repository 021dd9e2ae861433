# Slow 503 replies kept a checkpoint going for 122 s with `--timeout 20s`.

A model tester's proxy read each request, and replied 503 after 8 s.

**Cause.** A pack is uploaded up to 14 times, and the bytes of each try counted as progress. They must, or a large pack on a slow link would time out.

**Fix.** A publication makes no further try once all of its uploads have failed for the call's timeout. That counts from the first failure, since an upload may rightly
wait for minutes in the queue before it, and the try in progress is not interrupted. So this case took 32 s, until [a later fix](slow-5xx-extends-timeout.md).

**Test.** `checkpoint.TestSlowFailuresAreNotRetriedPastTheTimeout`. The tester's reproduction passes.
