# `cluster add-server` made staged checkpoints fail as `unavailable` on a healthy cluster

A model tester added a sixth server while jobs saved to a store with 100 ms of latency.

**Cause.** The majority grows at once, and a host learns that from its next renewal, a second later. It spent its four tries in 150 ms.

**Fix.** The pause doubles up to a second, and there are twelve tries, over 7.5 s. The host's own PUT ends them as soon as it succeeds.

**Cost.** A checkpoint at that moment waits for its PUT or for a renewal.

**Test.** `TestPublicationOutlastsAStaleListOfServers`.
