# `git status` omitted the files of a directory that had become readable

Found by a model tester. git's untracked cache keeps the parent's listing without the unreadable directory, and the fsmonitor
reported no change of a directory's own attributes.

It now reports everything below a directory whose mode changed, and makes git list one again whose ctime alone moved. The first
attempt reported everything below each empty copied-up directory too; `TestLostLogCostsOnlyTheLayer` showed that as 7 `lstat`
calls instead of 1.

A fork has the same effect as a `chown`, because it gives every file to its owner. So a private directory of another user is
reported at every query, which also puts it into the checkpoint's record. git checks such a directory each time.

Test: `TestStatusListsADirectoryThatHasBecomeReadable`. The tester's reproduction passes.
