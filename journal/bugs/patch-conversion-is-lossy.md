# `diff --patch` silently changed some characters of files with a `working-tree-encoding`, such as EUC-JP or Shift_JIS

**Found** by a model tester who tried to break [the decoding of such files](patch-double-converts-files.md). A wave dash in EUC-JP arrived as other bytes.
0.2.0 carried that new file intact, by accident: git could not encode its raw bytes. The name `CP1252` was rejected as unknown, and a `UTF-16` file with no byte order mark arrived changed.

**Cause.** The tables of `x/text` are those of web browsers, and its names are IANA's. git uses iconv. A comparison of every character with glibc 2.36 found differences in EUC-JP, Shift_JIS, ISO-2022-JP, EUC-KR, GBK, GB18030, Big5, KOI8-U, Macintosh, CP1255 and CP1258.
Big5 alone had over 5,000. The decoders also accept second codes of a character, which git writes back as the first.

**Fix.** A list names each supported encoding. A code is accepted only if git writes the same bytes back, and any other fails the patch with the file's name. The few common characters that differ get iconv's value.
A file must have the byte order mark that git would write.

A wrong guess was that there is one iconv. The newest git in the tests uses GNU libiconv, which writes `UTF-16` in the other byte order and differs in CP932 and Big5. So either mark is accepted for `UTF-16` and `UTF-32`, and the tables have what both libraries write back.
Running `iconv` from the daemon was not built: it would run as root on a job's input, and need not be the iconv of the git that applies the patch.

**Cost.** ISO-2022-JP, the four-byte codes of GB18030 and vendors' extensions are rejected. The first use of an encoding builds its table.

**Tests.** `TestPatchDecodesAsIconvDoesOrIsRejected` failed before the fix. `TestGitWritesBackEveryAcceptedCode` gives every accepted code to both gits.
