# A rescue failed if the job had edited a hard link and a directory of the base was lost

**Found by** a model tester. The base had `a/x` and `b/x` as one file, the store lost `b`, and the job appended to `a/x`.
`checkpoint` and `rescue` both gave `corrupt`, so the files had to be copied out by hand.

**Cause.** The rescue tolerated losses only after its capture. The capture reads the base too: for the other names of a hard link, and for
the entries that a rename brings under an exclude pattern.

**Fix.** In that pass the capture reads the base through a reader that leaves out corrupt directories. The tracker discards what it has found in
that way, so a later checkpoint still fails, or succeeds once the pack is back. An edit through `b/x` does not lead to `a/x`, which would have been
saved with its old content, so the pass also searches the base for the names of every copied-up link.

**Cost.** None outside such a rescue, which reads the whole base anyway.

**Test.** `TestRescueKeepsEditedHardLinksOfALostDirectory`. No test covers the exclude patterns.

**Left as it is.** The tester also saw a rescue succeed whose base had lost a directory that the job had not touched, and `verify` of the result fail.
Such a rescue equals its mount, has all of the job's files, and is whole again once the pack is put back. Finding the loss would mean reading the whole base
in every rescue. The runbook now says to verify the result.
