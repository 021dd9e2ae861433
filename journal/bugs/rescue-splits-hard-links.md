# A rescue after a recovery split every hard link, and said nothing

**Found** by a model tester. `cluster recover` had lost the staged head of a mount with a `.git` directory, and its base was intact. The rescue had no hard link and no warning, and uploaded 6,300,815 bytes.

**Cause.** The rescue read `.git/tine-changes` from the lost head, and took that `corrupt` for a loss in the base. Its second pass, which omits lost files, cleared every link, and warned only if a file was lost.

**Fix.** A build that has no head does without the head's record. The same rescue now uploads 1,617 bytes. The second pass keeps the links too: a snapshot may have fewer names than `Link.Count`,
because of excluded paths, and every reader counts the names itself. So there is no split left to warn of.

**Cost.** Without the record, the first `git status` in a fork of the rescue may examine every file.

**Tests.** `TestBuildWithoutAHeadSurvivesTheLossOfItsRecord` and `TestFlattenerKeepsHardLinksAfterALoss`.
