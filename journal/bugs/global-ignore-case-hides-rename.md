# `git status` omitted a file that was renamed under a global `core.ignoreCase`

Shown by a model tester. A git with a setting that hides changes must not get a newer token, and the daemon looked for such
settings only in the repository's own files and in `git -c`.

It now reads the system and global files and all includes, inside the root of the asking process. Conditions of includes are not
evaluated, and any doubt counts as relaxed, which costs only time. It opens regular files only. Letting the hook run `git config`
would be exact, but costs a process for each query, and imports keep the hook that they were made with.

The cost is four more path lookups for each query, and the reading of the files that exist.

Test: `TestChangeThatAnotherConfigurationFileHidIsSeenWithoutIt`, with six locations. The tester's reproduction passes.
