# `tine diff` with an absolute path printed nothing

A model tester saw it once, and a test reproduced it: `tine diff A B -- /mnt/job/file` exited with 0 and no output, although the file had changed.

**Cause.** A leading slash means the snapshot's root, and a path that neither snapshot has is an empty difference.

**Fix.** A path with a leading slash that neither snapshot has is `invalid_argument`, for a list and for a patch. A relative one still gives an empty result, as for `git diff`.

**Test.** `TestArgumentsAreNotMisreadSilently`, which fails without the fix.
