# 100 forks with `--prefetch` took gigabytes of the worker's memory

Found by a model tester, with `--prefetch .` of 64,000 files on one cold host and 0.3 s of store latency. The worker grew to about 5 GiB in the tester's runs, and to 1,486 MiB in a later one on a busy machine.

**Cause.** Each job built its own list of up to 65,536 accesses and kept it for up to a minute. Nothing limited those loads for the host.

**Fix.** A list that reaches 1,024 accesses waits for one of four slots. The peak is now 307 MiB. Smaller loads take no slot, so they never wait behind large ones. Merging equal loads was rejected, because different paths would stay unbounded.

**Cost.** The fifth large load starts later, and not at all if its minute ends first. Its job reads as it would without the option.

**Test.** `TestHostRunsFewLargeRequestedLoadsAtOnce`, which fails without the slots.
