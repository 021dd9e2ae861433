# `remove-host NAME` for a lost machine also removed the live hosts with that certificate name

**Found** by a model tester, who rebuilt a lost machine under its name and followed the runbook. The replacement lost its leases and pins, and could neither save nor rescue.

**Cause.** A name selected every host id that was bound to it.

**Fix.** From format version 3, a name with several ids is rejected, unless `--all-ids` is given. Selecting only the expired ids would have been wrong for a leaked certificate,
where the command would succeed and leave the live one. Running it twice would also have removed the replacement.

**Cost.** A script that removes several ids by their name needs the flag.

**Test.** `TestNameOfSeveralHostsRemovesThemOnlyOnRequest`. The tester's reproduction requires the removal to succeed, and so stops at the rejection. It passes without that requirement.
