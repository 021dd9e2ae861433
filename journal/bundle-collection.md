# Collecting, compacting and restoring bundles

**Problem.** A pack was one object, so its death was one DELETE, and the newest backup named only keys that still existed. With [bundles](bundle-protocol.md) a dead pack frees nothing until its object goes,
and an object that a backup names may be replaced. The store must stay within 1.5 times its live bytes, and a deleted secret must leave it.

## What the catalog knows

| Option | Verdict |
|---|---|
| No list of members: read the object's index | The scrub and the audit need the members of an object that is missing |
| A row for each member | One more write and one more deletion for each checkpoint, in the applier |
| **One row for each object, written once, and two live counters in the bundle's row** | Chosen. A member is live if its own row, registered or deferred, names that number |

The queue of bundles is ordered by the time at which each is due. Without that order, every cycle would read all bundles that have one dead pack, which after a week is most of them.

## When to compact

A model's design study proposed compaction under 2/3 live with at least 512 KiB dead, and a fixed age.

- **The floor is gone.** At ten checkpoints a second an object has 200 KB, so with the floor one live pack would keep ten times its size until the age.
- **A delay of three intervals replaces it.** The packs of one second die over a few cycles. Compacting at each would take three or four numbers, and each number costs a cold reader a miss. That is an estimate; the two were not compared.
- **The age is 7 days, and not one.** A bundle has 32 numbers. One whose 300 packs die on different days would use them up in a month, and the rest would become single objects again.
  `tine gc --full-scan` erases at once, for a secret.

## One move for three jobs

Compaction, the scrub's repair of a corrupt index, and the audit of a restored catalog all move an object's live packs to a new number. They take each pack from any object or key that has bytes with its checksum.
The search lists the bundle's prefix once. The hosts' reader would have spent about 100 GETs on each pack that is really gone, and an old backup has millions of those.

The model's audit covers every bundle before collection resumes. The product's covers only what held checkpoints reach, so that a fork does not wait for all of history. That leaves a gap which the model does not have:
a pack that only a reference keeps may exist only in an object that the lost log recorded, and to the restored catalog that object is an orphan. So before an unrecorded object is deleted, its index is read, and each of its packs
that has a row must be in an object that the store has. A trace that meets a missing object runs the same search.

A full store may be collected without deletion records, on the grounds that the newest backup keeps its packs. It does not keep its objects. Each object therefore records the last move out of it,
and one with a move since the newest backup always needs its record.

## Wrong guesses

- **An open number was closed after ten minutes, or after an election.** That assumed that a writer in the same term closes its own number. A `tine gc` whose host died was cancelled after its PUT, and so was the command that closes.
  The fault suite found the object left over, in two tests on a machine at load 280. My own test of failed requests had restarted the server each time. The leader now closes any open number that it is not writing.
- **The first test of a late DELETE passed without the copy that it was for.** The reader found the packs in the lost catalog's newer object. The test now deletes that too, as a PUT in doubt can.
- **`verify` used the host's cached indexes**, and would have passed a checkpoint that no other host could read. It now drops them first.

## Results

A fault run of 40 s, with kills and a restore of the newest backup, had 433 compactions among 4,356 checkpoints and no violation.
The scrub reads an object in one request, so it is bound by bytes: a year of 20 KB packs takes 107 days at the default rate instead of 347, computed. [The collector's rate](collection-rate.md) has the other figures.
