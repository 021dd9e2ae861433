# `remove-host ID` rejected and fenced another host that shared the certificate and was rebooting

**Found** by a model tester who tried to break [the fix](removed-host-joins-again.md) that made such a removal reject the certificate.

**Cause.** That fix took every older, lapsed id for a former disk of the removed machine.

**Fix.** An id that still has mounts keeps the name accepted, and the removal warns of that.

**Cost.** If that id really was a former disk, the operator must remove it too. A rebooting host with no mounts still looks like a former disk, and is rejected with the name.

**Test.** `TestRemovalByIDKeepsTheNameOfALapsedIDWithMounts`.
