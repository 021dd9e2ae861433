# A removed host that returns keeps taking writes, and is never `fenced`

A model tester removed a host that was only cut off. Back within its grace window, it stayed writable while another host had its workspace.

**Cause.** The keeper treated the rejection of a renewal like an outage.

**Fix.** The server marks that rejection with a header, and the keeper then loses every lease. Other reasons for `permission_denied`, such as the wrong
certificate file, can be repaired and fence nothing.

**Cost.** None. The error's code is unchanged.

**Test.** `TestRemovedHostLosesItsLeasesAtTheNextRenewal`. The tester's reproduction passes.
