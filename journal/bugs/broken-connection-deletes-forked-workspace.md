# After a broken connection, the repetition of a fork of a staged head was `not_found`

A model tester saw it in 7 of 50 such forks, and in none of 12 of a stored head. Nothing was lost.

**Cause.** The copy of the staged packs follows the lease, and ends with the caller's context. The host took that for a failed fork, and deleted the workspace. The caller had no reply, and its request id now named a deleted workspace.

**Fix.** That fork ends as after a lost reply of the control service: its result is `outcome_unknown`, and its workspace stays for a repetition, or until its owner process exits.
Finishing the copy without the caller was rejected, because in a store outage it would outlast a deadline by the whole idle timeout.

**Cost.** A fork that a user interrupts in that copy leaves its workspace.

**Test.** `TestForkWhoseConnectionBreaksDuringItsCopiesCanBeRepeated`.
