# An import onto a head whose pack the store has lost is acknowledged, and is corrupt too.

A model tester deleted a pack of `main`, and imported the source again with one more file. `main@2` was acknowledged and failed `verify`, although the import had the right bytes.
Whoever then deletes the source loses the last copy.

**Cause.** A build reuses each equal object of the head without reading it, and `verify` records nothing of what it finds.

**Open.** Only [the advice of `verify`](import-does-not-repair-corruption.md) has changed: import under a new name, and without `--base`. That file weighs three fixes, and none was built.
The tester's reproduction passes only because it accepts the new advice.

**Test.** `TestImportOntoAHeadWithALostPackFailsOrIsIntact` is marked as expected to fail. It accepts an intact import, or a rejection as `corrupt`.
