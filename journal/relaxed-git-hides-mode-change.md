# `git -c core.fileMode=false status` hides a mode change that an ordinary git has already seen

A model tester found it in the last hour of work. No fix was built, for lack of time.

**Cause.** The ordinary git has moved the token past the `chmod`, and keeps the file only as a dirty bit of the index. The relaxed git clears that bit, and nothing reports the path again. `git add -A` then omits the change. Release 0.2.0 has it too.

**Test.** `TestSettingDoesNotHideAChangeThatGitHasAlreadySeen` is expected to fail.
