# A mount after a restore split a hard link into two files

Found by a model tester; `cargo build` triggers it. The mount replaced a restored name by a copy with a new mtime, and skipped the
name that a job had linked since. The untouched mount had unsaved changes.

A link whose names are not all selected now gets its mtime in place, and its directory is not exchanged for a graft. A renamed
name had the same fault. A hard-linked symlink in that state keeps its stored mtime, which no build reads.

Test: `TestMountKeepsTheLinksAndTimeOfAChangedRestoredFile`. The tester's reproduction passes.
