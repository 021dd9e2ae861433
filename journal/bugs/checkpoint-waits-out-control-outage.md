# A checkpoint reported an outage of the control service only at its timeout. Fixed.

A model tester stopped all servers just before a checkpoint. It gave `unavailable` after its whole timeout of 40 s, where a host should report an outage within 10 s. A fork of a staged head waited too, and then blamed a healthy store.

**Cause.** The waits for the confirmation of an upload, and for staged packs, repeated every `unavailable`. They could not tell a leader that cannot read the store from no leader.

**Fix.** The control client marks a call to which no leader has replied for 5 s with `ErrOutage`, and the three loops return that at once. An overloaded leader, or one whose store fails, is still waited for.

**Cost.** An import or a large checkpoint whose upload ends in an outage of over 5 s now fails, and its repetition uploads again. Before, it survived an outage shorter than its timeout, unless that met its publication.

**Tests.** `TestControlOutageEndsAnUploadAtOnce`, `TestControlOutageEndsTheWaitForStagedPacks` and `TestCallThatWasNeverSentIsUnavailable`. The reproduction gets its error after 5 s.
