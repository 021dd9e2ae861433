# `status` lists a file as modified after it gets another hard link at an excluded path, which is right.

A model developer's random test reported it, because the file's content, mode, mtime and saved names were all unchanged.

## Cause

It needs a file that the snapshot already links to an excluded name. `ln` copies that file up. A checkpoint links [only the saved names](../../docs/compatibility.md) of a file in the layer,
because an excluded name keeps the base's entry, whose content may differ from the copy's. So the next checkpoint does change the saved name: it is no longer one file with the excluded one.

Measured with `linked` and the excluded `cache/old` as one file, after `ln linked cache/new`:

| Step | Result |
|---|---|
| `status` | `linked` is modified |
| `checkpoint`, then `diff` | A new digest, and `linked` is modified |
| `status` again | Nothing |
| A fork | `linked` and `cache/old` have `st_nlink` 1 |
| The same for a file with no excluded name in the snapshot | It is never listed |

Nothing was changed. If `status` left the file out, it would report a clean mount whose checkpoint has a change. The random test's model ignores links to excluded names.

`TestStatusAgreesWithDiffAfterALinkAtAnExcludedPath` has these steps.
