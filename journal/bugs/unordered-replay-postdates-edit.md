# A later mount dated the files of `--mtimes=now` after a later edit

A model tester found it. [The fix for milliseconds](restored-mtimes-below-tool-resolution.md) had caused it, and was in no release.

**How it showed.** A job ran an ordered restore, then one with `now` that brought back 6,000 files and an output, and then edited the input. In the next mount the output was 10 ms newer than the input, and make kept it.

**Cause.** The first replay is planned against the head, so it ordered the 6,000 files too, and its window grew to 6 s. That pushed the second replay's window past the edit. Only an ordered replay looked for the later writes that its window had overtaken.

**Fix.** A replay of `now` whose window starts 1 ms or more late searches for entries that are newer than its restore. If it has overtaken one, it gives them live mtimes after the restored files, in whole milliseconds (`assignCurrentTimes`).

**Cost.** Only such a replay pays: for the search, for a copy-up of each overtaken file, and for a long window, whose rest a mount within seconds of the restore waits for.

**Test.** `TestUnorderedReplayAfterALongWindowKeepsAnOutputOlderThanALaterEdit`.
