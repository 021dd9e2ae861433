# A checkpoint in a long overload failed because each of its PUTs was abandoned as stuck

The simulated burst of 5,000 confirmed checkpoints from 1,000 hosts, on a store of 80 PUTs a second, had one failed job in 1 of 32 runs. Release 0.3.0 failed 7 of 64.

**Cause.** A trace of the failed job showed five PUTs in a row that each ended after about 10.5 s. The store's queue for writes was up to 14 s long, while it served a probe promptly. That looks like a stuck request.
Only a successful response could lengthen the timeout, and this host had none, so every repetition was abandoned just before its turn.

**Fix.** 16 of 16 runs passed after this change, which is too few to show the new rate. An abandoned PUT raises the host's timeout to 20 s, as pressure does. A prompt response ten seconds later lowers it again, so this makes such a series unlikely, not impossible.
`TestRepeatedPutOutlastsAStoreThatIsSlowOnlyToWrite` shows it without randomness.
