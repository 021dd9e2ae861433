# Two exports that started together into one directory both succeeded, and left the union of two snapshots

A model tester saw this in about one round of 50.

An export checked that the directory was empty, and then made its private subdirectory. It now lists the directory again after that, and fails with `already_exists` if there is any other entry. Both exports can fail.

`TestExportsThatStartTogetherDoNotShareADirectory` in `test/e2e` shows it. The tester's reproduction passes.
