# A recovered mount of a staged head had no copies, and gave EIO in a control outage. Fixed.

A model tester stopped the store, forked a staged head on another host, and killed that worker during the copy. The next worker finished the mount with 855 of 78,696,941 bytes copied, and a repetition of the call succeeded. With the servers stopped, a read gave `EIO`.

**Cause.** The list of needed packs came only with the reply that gave the lease, so only the process that got the reply could copy. A power loss before the copies' first sync had the same result.

**Fix.** `CheckCopies` also lists the needed packs of a checkpoint. The step `Build` copies them before it makes the mount. Each other recovered mount copies those of its base and of its last restores' targets in the background, and a repeated call waits for that.
That costs one query for each such checkpoint at a worker's start, if it was incomplete when it was recorded. In a control outage, a repetition that cannot make the query gives `outcome_unknown`.

That first fix let the mount turn `writable` while it still copied, so a job could start on files that a control outage would take away. The mount now gains no write access until the copy ends.
One that is writable across a worker's restart stays so: its job is running, and only a power loss deletes copies.

**The same order before a takeover.** `mount --force` fenced the holder and copied afterwards, so a host with no space for the copies left the workspace with no writer.
A mount that may fence, with force or of an expired lease, now copies the head's packs first, for one more query if that head is incomplete. Packs that the holder stages between the copy and the lease can still fail it as `outcome_unknown`.
A head with a pack from before a restore or recovery is not copied, since that pack may be lost; the mount waits for the leader's search.

**Not chosen.** A second `Pin` is a logged command, and needs a ref that still resolves. A sync of each copy before the reply slows each fork of a staged head, and does not cover the crash during the copy.

**Limit.** A host that loses its unsynced copies, and starts while the servers are down, cannot read those packs until the servers or the store have them for it.

**Tests.** `TestRecoveredMountOfAStagedHeadReadsWithoutTheServers` and `TestHostThatCannotCopyStagedPacksFencesNobodyAndGainsNoWriteAccess`.
