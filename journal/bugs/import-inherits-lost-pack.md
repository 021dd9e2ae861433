# An import onto a head whose pack the store had lost was acknowledged, and was corrupt too.

A model tester deleted a pack of `main`, and imported the source again with one more file. `main@2` was acknowledged and failed `verify`, although the import had the right bytes.
Whoever then deleted the source lost the last copy.

**Cause.** A build reuses each equal object of the head or of `--base` without reading it.

**Earlier.** Only [the advice of `verify`](import-does-not-repair-corruption.md) was changed. Three fixes were judged too costly, and none was built.

**Fix.** Between its build and its publication, an import tests what it has reused. If that or the build finds corruption, it builds again with no head and no base, and warns.
An import that equals the head is tested too, and so repairs it.

| Import | Test | Why |
|---|---|---|
| A directory, or `--git --force` | Reads every reused object from the store | The import of a directory reads all of its source anyway |
| Any other from git | Reads the last referenced byte of each reused pack | A push must not download the trunk. The list of packs is cached by subtree |
| The import of an ancestor by a fork | None | Its source is the stored `.git`, so there is no other copy to lose |

A test before the build was rejected: it would read the whole of a large `--base` for a small import. A rejection as `corrupt` would stop a trunk's pushes until an operator acts.

**Cost.** The import of a directory downloads the stored size of what it reuses, and a push sends a GET for each pack of the trunk. Both need the store even if nothing has changed.
A repair stores the whole source again, and from git gives every file a new mtime.

**What remains.** Without `--force`, an import from git does not notice changed bytes in a pack of the right length; its source stays in git. `--detached` tests nothing for a commit that is already imported.

**Attempt.** The test of `--force` finds those bytes, so it was measured as the test of every push, on a trunk of 20,000 files and 200 MB in a local store. Three one-file pushes took 1.0 to 1.3 s,
4,400 to 4,800 reads and about 600 MB each, against 0.13 to 0.17 s and about 50 reads of one byte. That cost grows with the trunk and is paid by every push, while the bug loses nothing that git does not have. So it stays with `--force`.

**Mitigation.** The [scrub](../scrub.md) now finds changed bytes within a stated time and marks the head, and the next push stores its whole source. `TestImportRepairsATrunkThatTheScrubHasMarkedAndItsForksStillSave` shows that.

**Since then** the checks in the table apply [only to `--force` and to suspect packs](../import-cost.md), except that the import of a directory still probes each pack. So a push also inherits a missing pack that nobody has found yet.

**Tests.** `TestImportOntoAHeadWithALostPackIsIntact` and `TestGitImportOntoAHeadWithALostPackIsIntact` delete, truncate and overwrite packs. The first began as the test that was expected to fail.

`TestGitImportOntoAHeadWithAnOverwrittenPackIsIntact` shows what remains, and is expected to fail.
