# `remove-host ID` rejected and fenced another host that shared the certificate and was rebooting

**Found** by a model tester who tried to break [the fix](removed-host-joins-again.md) that made such a removal reject the certificate.

**Cause.** That fix took every older, lapsed id for a former disk of the removed machine.

**Fix.** An id that still has mounts keeps the name accepted, and the removal warns of that.
That first fix still took a rebooting host with no mounts for a former disk, which 0.2.0 had not. An id is now a former disk only if it also has the removed id's peer address, and began its last session before that one joined.
An id that only holds the pins of a replaced process never rejects the name.

**Cost.** If that id really was a former disk, the operator must remove it too.

**Tests.** `TestRemovalByIDKeepsTheNameOfALapsedIDWithMounts`, `TestRemovalByIDKeepsTheNameOfAnotherMachine`.
