# `watch 'job-[!t]*'` selected the opposite

A model tester found it by comparing random patterns with `fnmatch`. There was no error, and the cursor passed the missed events.

**Cause.** Go's `path.Match` negates a class only with `^`, and takes `!` as a member. Tokens rejected such patterns, but the event feed had a check of its own.

**Fix.** The feed reads `[!` as `[^`. Both now use one check, which also rejects what would silently match nothing: braces, lists, named classes and a trailing CR.

**Test.** `TestPatternSelectsAsInAShellOrIsRejected`.
