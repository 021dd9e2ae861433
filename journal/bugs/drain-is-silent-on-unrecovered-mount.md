# A drain left an unrecovered mount with no warning, although the manual says that its warnings name what each mount needs

A model reviewer found it by reading. The count of remaining mounts never reached 0, and nothing said why.

**Cause.** The drain went through the recovered mounts only.

**Fix.** It warns of each unrecovered one, with its cause and the commands that retry or discard it.

**Test.** `TestDrainCountsNewAndUnrecoveredMounts`.
