# `diff --patch` silently changes some characters of files whose `working-tree-encoding` is EUC-JP or Shift_JIS

**Found** by a model tester who tried to break [the decoding of such files](patch-double-converts-files.md). A wave dash in EUC-JP arrived as other bytes.
0.2.0 carried that new file intact, by accident: git could not encode its raw bytes.
In one probe each, the name `CP1252` was rejected as unknown, which 0.2.0 accepted, and a `UTF-16` file with no BOM arrived changed in both releases.

**Cause.** The tables of `x/text` differ from those of git's iconv: they give U+FF5E for U+301C.

**Open.** No fix was tried, for lack of time. Rejecting text that is not ASCII in these encodings would be safe.

**Test**, expected to fail: `TestPatchDecodesAsIconvDoesOrIsRejected`. It covers only EUC-JP.
