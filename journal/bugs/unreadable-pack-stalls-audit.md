# One unreadable pack stopped the audit and `verify --all`

**Found** by a model tester, with a proxy that answered each GET of one pack with 500. A minute after a restore, `cluster status` showed an audit and no corrupt checkpoint, although another workspace had lost its packs.
`verify --all` gave `unavailable`, and did not name that workspace either.

**Cause.** One error discarded the results of a page of 256 checkpoints, and the audit repeated that page without end. The task that stores lost packs again runs only after the audit.

**Fix.** If the store still returns its marker, the failure concerns one checkpoint, whatever its class. The others' results are committed. The cursor stays at the first such checkpoint, while the pass goes on
from a position in memory. `cluster status` lists these checkpoints, and they are tried again with the corrupt ones. `verify --all` skips the rest of such a pack, and names it after the corrupt objects.

| Option | Verdict |
|---|---|
| Mark the checkpoint as corrupt | The runbook would have the operator delete a workspace whose data may be whole |
| A third state in the catalog, which the cursor can pass | It changes every test of a checkpoint's integrity |
| **Hold the cursor** | Chosen. No stored format changes |

The S3 client takes 8 s to give up, and 2,000 forks of one trunk would each have waited that long in turn. A failed read now stands for as long again as it took.

**Cost.** Until the operator repairs or deletes the object or its workspaces, the audit does not end. So the scrub and the collection of bundles wait, and the first fork of each older checkpoint past the cursor reads its trees.

**Limits.** Two steps before the audit still wait for an unreadable pack: [the roll-back of a workspace whose candidate needs it](unreadable-candidate-blocks-roll-backs.md), and the copy of a pack with an unacknowledged DELETE.

**Tests.** `TestAuditPassesAnUnreadablePack` and `TestUnreadablePackEndsAVerificationOnlyInAnOutage`.
