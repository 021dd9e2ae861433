# A restore deleted the files that a job created as `../NAME` in a removed directory

Found by a model tester who tried to break the fix of
[restore-deletes-write-in-working-directory](restore-deletes-write-in-working-directory.md), in 8 of 8 restores. Once a working
directory is in its slot, `..` is the staging directory, which a job that runs as root can write. The clean-up checked the slots,
and deleted the rest unchecked.

It now deletes only names that a restore creates. Any other goes to the exchanged directories' parent, if they have only one and
the name is free, and otherwise into the root as a conflict. It repeats that for up to 10 s while the job keeps creating names.
Renaming the whole staging directory would be atomic, but with grafts it is a directory of the lower filesystem that no checkpoint
can refer to.

Test: `TestRestoreKeepsWritesBesideARemovedWorkingDirectory`. The tester's reproduction passes.
