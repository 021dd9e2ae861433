# A restore of the catalog during the upgrade locked out running hosts of 0.3.0.

A model tester restored the catalog between the upgrades of two hosts. In 4 of 4 runs the host of 0.3.0 never reconciled again, so it could not rescue its mounts until it was upgraded.

**Cause.** Bundles start when no old host is live or has mounts. After a fence no host is live until it reconciles, so the first upgraded host that did so started them.

**Fix.** An old host counts until it has lapsed, which a fence does not do. One that never returns from a restore or recovery now delays bundles until `cluster remove-host`.

**What remains.** An old host that the restored state does not know, or knows as lapsed with no mount, is [still rejected](restore-rejects-unknown-old-host.md) if bundles start first. Its upgrade keeps its unsaved changes.

**Test.** `catalog.TestBundlesWaitForAnOldHostThatAFenceHasEnded`, which fails without the fix.
