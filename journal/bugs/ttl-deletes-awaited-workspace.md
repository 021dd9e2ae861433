# `--ttl` deleted a workspace while `mount` waited for its staged head

**Found** by a model tester, who saved and unmounted a workspace in a store outage and mounted it again at once. The call waited for the store, and ended with `not_found`.

**Cause.** A staged head cannot be mounted, and the rejected call leaves no pin. Expiry needs no store, so it went on.

**Fix.** From format version 3, a workspace has no age while its head is incomplete, and the age starts when the last pack is stored. That holds for `delete --older-than` too.
Skipping it only while it is incomplete would have let it expire between the flush and the next try of the mount.

**Cost.** Such a workspace stays for the length of the outage longer.

**Test.** `TestAgeStartsOnceTheHeadIsStored`. The tester's reproduction passes.
