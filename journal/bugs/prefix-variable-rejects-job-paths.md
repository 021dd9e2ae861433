# `ZDOTDIR=$HOME` made `run` reject every recorded path in the home directory

**Found** by a model tester, in [the check of library paths](inherited-path-runs-foreign-code.md). With zsh's default value exported, `run` of a checkpoint from `~/src/project` exited with 125.

**Cause.** The check treated every variable as a search path, in which any directory would be a package. Some name a prefix, of which programs read a few entries.

**Fix.** Thirteen prefix variables, among them `PYTHONUSERBASE`, `CMAKE_PREFIX_PATH`, `PYTHONPYCACHEPREFIX` and `GEM_HOME`, now list their entries. A path at or above the prefix is still rejected, and so is a missing entry, which the fork would create.
Variables with options had the same mistake, as in `JAVA_TOOL_OPTIONS=-Duser.home=$HOME` or `-Djava.io.tmpdir=/tmp`. There `HOME`, its ancestors, `TMPDIR` and shared directories such as `/tmp` no longer count.

Exempting `HOME` in every variable would have been shorter, but with `PYTHONPATH=$HOME` a fork at `~/sitecustomize` does run in each Python.

**Cost.** The lists of entries are incomplete: CMake, for one, also searches `PREFIX/PACKAGE*`. Up to ten more path resolutions for each prefix; not timed.

**Test.** `TestVariableThatNamesAWideDirectoryProtectsOnlyWhatProgramsRead`.
