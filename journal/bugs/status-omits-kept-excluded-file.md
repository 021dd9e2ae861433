# After a restore, `status` omitted an excluded file of the base that no later checkpoint had, and a second restore could delete it

**Found** by a model's random test of captures. The restore kept a directory that its target lacked, for an excluded file in it. `status` listed nothing, so `unmount` succeeded without `--discard-excluded`.
A restore to a tree with a file in the directory's place then deleted the excluded file. The base still had its content.

**Cause.** The list of excluded changes had the layer's files, and those of renamed directories. It took any other file of the base to be in the head, but checkpoints leave out such a directory.

**Fix.** The list now has the base's excluded entries in each such directory. A restore consults the same list before it deletes anything.

The same random test reported that `status` listed two unchanged names of a hard link as modified. That is right: the job had deleted an excluded third name, so the link count of the others fell, and the next checkpoint and `diff` show the same two paths.

**Test.** `TestRestoreKeepsAnExcludedFileOfTheBase`, whose new assertion on `status` failed before the fix.
