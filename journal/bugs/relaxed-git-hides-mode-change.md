# `git -c core.fileMode=false status` hid a mode change that an ordinary git had already seen

**Fixed.** A model tester found it. Releases 0.2.0 and 0.3.0 have it.

**Cause.** A git with such a setting kept its old token, so that the next git would be told of the same paths again. But an ordinary git may have moved the token past the `chmod`, and then keeps the file only as a dirty bit of the index.
The relaxed git cleared that bit, and nothing reported the path again. `git add -A` then omitted the change.

| Option | Verdict |
|---|---|
| Give a relaxed git a token that the daemon does not know | Right, and one line. A repository with `core.fileMode=false` would examine every file in every command |
| Keep the old token, and add the index's dirty paths to it | Not built. The daemon does not always have the index that git asks about, and a token has at most 24 KiB |
| Put a signature of the settings into the token | Chosen. The changes since a signed token are known only to a git with the same signature. Any other examines everything, once |

The signature must stand for the values, not for the names: `-c core.fileMode=true` and `-c core.fileMode=false` name the same key. So it covers the text of the `GIT_CONFIG_*` variables.
Where the daemon cannot tell the value, as below an `includeIf`, the signature is random, and that git examines every file each time.

**Cost.** Medians of seven runs of `git status` with git 2.56, at 100,000 files in 10,100 directories, on a shared machine at a load of 40 to 60.

| Case | 0.3.0 | Now |
|---|---|---|
| Default settings | 58 ms | 50 ms |
| `core.fileMode=false`, after 11,000 files were touched | 248 ms each time | 37 ms |
| The first ordinary status after that, one run | 237 ms | 409 ms |

**Tests.** `TestSettingDoesNotHideAChangeThatGitHasAlreadySeen` and `TestRelaxedGitExaminesOnlyWhatChangedSinceItsLastRun`.
