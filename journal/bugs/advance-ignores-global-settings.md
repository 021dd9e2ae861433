# An advance ignored git's global and included configuration, so with `core.autocrlf=true` there it wrote other line ends than `git checkout`

**Found** by the model that made an advance reject such settings in `.git/config`. Global filters and attributes were ignored too, and so was an untracked `.gitattributes`.

**Cause.** An advance is computed from two snapshots. A user's `HOME` and environment are in neither.

**Fix.** The command line asks the caller's own git for the settings that shape a checkout, in the mount if there is one, and sends them with the global attribute files. The daemon ranks them as git does, and rejects the advance where git would write other bytes.
They are part of the key of a shared result, so one job's advance does not bypass another's check. The daemon itself follows includes within the checkout, and reads untracked attribute files.

| Option | Verdict |
|---|---|
| Read nothing, because the caller need not be the job | The first opinion. But the caller is who would have run `git checkout` instead, and for `tine run` it is the job |
| Set `core.autocrlf=false` in each import | No. It would change what `git add` does for users of `input` |
| Reject every repository with an `include`, or any global attribute | No. Includes of credentials and a global `* text=auto` are common, and change no checkout. Attributes are now compared by their effect |

An untracked `.gitattributes` that changes only line ends or `$Id$` counts as a local change. With `--force` the file is as in a clone, and git takes it as unmodified.

**Cost.** One `git config` for each advance. A user with LFS in the global configuration is now rejected when a pointer would change, unless `GIT_LFS_SKIP_SMUDGE` is set.
A program that calls the API must send its settings itself. A new fork has no path yet, so neither `includeIf` nor its repository's includes of outside files are read for it.

**Tests.** `TestAdvanceAppliesAGlobalConversionOrIsRejected` failed before the fix. `TestAdvanceReadsIncludedAndUntrackedSettings` covers the checkout's own files.

**Faults of the fix**, found by a model tester. From a subdirectory, git read the settings of a nested repository; it now runs in the mount's root. Global attribute files over 4,096 bytes hit the API's limit for any field; theirs is now 512 KiB.
`TestAdvanceIgnoresANestedRepositoryAndHarmlessAttributes` covers both, and a global `core.sparseCheckout` with no patterns, which was rejected although git ignores it.
