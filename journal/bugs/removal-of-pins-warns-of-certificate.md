# `remove-host fenced-…` advised rejecting the certificate of healthy hosts

**Found** by a model tester, who followed the runbook for a clone.

**Cause.** The warning that a removed id's certificate is still accepted did not tell a machine's id from one that only holds pins.

**Fix.** The ids `fenced-…` and `replaced-…` give no warning.

**Test.** `TestRemovalOfPinsDoesNotAdviseRejectingTheirCertificate`.
