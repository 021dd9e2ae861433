# `tine write` continued in a later mount of the name

**Found** by a model tester, with `mount --force` between two parts. The command succeeded, and the new holder's file had its old content and then the input's end.

**Cause.** Each part of 512 KiB is a call of its own, and selected its mount by name.

**Fix.** `WriteFileResponse` has the `mount_id`, and later parts use it. A lookup before the first part would not do: a repetition must get the mount of the first try, which the stored response has.
The command also checks each reply's size, which detects a restore or a truncation in between. With `--append` a larger size is accepted, since a log may have other writers.

A write that the old host accepts before it learns of the takeover still succeeds, as a job's would. The whole file is then in the fenced mount.

**Cost.** None. Later parts need no route from the catalog.

**Test.** `TestWriteOfSeveralPartsSurvivesInterruptions`, "a later mount of the name" and "a truncation".
