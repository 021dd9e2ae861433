# With full staging, the servers rejected the packs that a recovery asked their host for

A model tester filled staging in a store outage and recovered on the leader, which lacked the last six packs. The host had them, and logged "staged packs take 59826423 of 58720256 bytes", also from servers with empty files.
The leader declared them lost and rolled the head back.

**Cause.** A pack that is staged again passed the admission of a new one. That compares with the catalog's staged bytes, which count the pack already.

**Fix.** A server that would reject a pack for space looks it up, and admits it if the catalog has it as staged or lost, with that size. A reservation now names its pack for this.
A rejected host also no longer counts as one [without the pack](recover-rolls-back-cached-heads.md).

**Cost.** One lookup for each rejected request. A host of release 0.3.0 names no pack in a reservation, so only its packs that need none are exempt.

**Wrong guess.** With all of this area's fixes removed at once, the test passed: the file itself filled before the catalog's count reached the old limit. With only this fix removed it fails, 3 of 3.

**Test.** `gc.TestFullStagingAdmitsThePacksThatARecoveryLacks`. The tester's reproduction fills 7/8 of 64 MiB, which is [no longer admitted](staging-overflow-leaves-packs-unreplicated.md).
With the capacity taken from `cluster status` instead, it shows the bug before the fix and passes after it.
