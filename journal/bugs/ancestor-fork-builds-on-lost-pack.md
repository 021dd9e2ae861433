# After a trunk's repair, a fork of an ancestor commit was built on the lost pack, and was corrupt

A model tester found it in [the repair by import](import-inherits-lost-pack.md).

**Cause.** The import of an ancestor skipped the check of reused packs, because its source is in the store anyway. But its source is the head's `.git`, and its base can be an older, corrupt import.

**Fix.** It makes the same check as any other import from git.

**Cost.** The first fork of such a commit reads one byte of each pack that it reuses. It was not timed.

**Test.** `TestAncestorOfARepairedTrunkIsIntact`.
