# A removed host joins again if an older id of it is still listed

A model tester replaced a host's disk, removed the new id, and joined again with the same certificate.

**Cause.** `remove-host ID` kept the certificate accepted if any other id had its name, so that removing a replaced disk's id does not reject the machine.
The old, lapsed id counted too.

**Fix.** Only a live or a newer id counts. If one does, the reply warns and names the command that rejects the certificate. Ignoring every lapsed id would
reject a machine for good whenever its old id is removed while it is down. `--lapsed-for` still rejects nobody, as documented.

**Cost.** The rule applies from catalog version 3.

**Test.** `TestRemovalByIDRejectsANameThatOnlyAnOlderLapsedIDShares`. The tester's reproduction passes.
