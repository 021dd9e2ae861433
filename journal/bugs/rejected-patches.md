# The patches that `git apply` rejected in a random test have three causes, and no patch avoids them

A model tester's script exports one checkpoint, deletes its `.git`, and applies `tine diff --patch` there. Its last run before 0.3.0 had 13 rejections that nobody had examined, and whose output was not kept.
The script was run again, with 13 times as many patch steps, keeping both trees of each rejection. In the first 26 seeds, 35 of 1,163 patches were rejected. Each was then applied again after `git init`, with git 2.39.5 and 2.56.0,
and where that failed, so was the output of stock `git diff` for the same two trees.

| Count | Message | Cause | In a repository | Stock `git diff` |
|---|---|---|---|---|
| 28 | `patch does not apply` | A changed file has the attribute `ident`. The patch has `$Id$`, [as git's blob has](patch-double-converts-files.md), and outside a repository git does not collapse the file's expanded form | It applies. The result differs from the second tree only in the line ends and ids that git converts | |
| 4 | `Too many levels of symbolic links` | A symlink that points to itself becomes a directory. git checks that each new file is absent before it deletes anything, and takes only `ENOENT` and `ENOTDIR` for that | Rejected | Rejected |
| 3 | `Directory not empty` | A directory with an empty subdirectory becomes a file | Rejected | Rejected |

In 41 more seeds, 41 of 1,904 patches were rejected: 40 of the first kind, which all applied in a repository, and one of the third. Seed 94012, which the last run had named, had 26 of those 40. So that kind is a fault of the script, which must run `git init` as the manual says, and the other two are limits of `git apply`.

By git's source, a patch could remove an empty directory by deleting a submodule at its path. That was not built: the patch would then fail in every clone, which has no such directory, and clones are what patches are for.
