# Just after a restore of the catalog, `import --detached` acknowledged a checkpoint whose packs were gone

[An earlier entry](../derived-workspaces-after-a-restore.md) admitted it, and a model that [checked such admissions](../suspected-bugs.md) showed it with the audit paused: the import succeeded, and the fork of its result was `corrupt`.

**Cause.** The call only resolved a ref, which waits for no audit, and an unaudited checkpoint is not marked as corrupt.

**Fix.** It now has the catalog confirm its result, which audits that checkpoint first. After a loss it imports the commit again. A pin for reading was the first idea, but that starts no audit.

**Cost.** One more query for each detached import.

**Test.** `TestDetachedImportBeforeTheAuditReturnsNoLostCheckpoint` fails without the fix.
