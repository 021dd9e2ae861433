# Some extended attributes of root's were dropped with no warning

Found by a model tester. A job set `trusted.overlay.opaque` on a directory, `trusted.overlay.whiteout` on a file, or `trusted.example` on a symlink. No call warned, a plain `unmount` succeeded, and the next mount lacked them.

**Cause.** Since Linux 6.7, overlayfs stores a process's `trusted.overlay.X` as `trusted.overlay.overlay.X`, and the capture took every name with the shorter prefix for the kernel's own. It never listed a symlink's attributes.
`import` of a directory had both mistakes.

**Fix.** In a layer, the longer prefix counts as the job's. In an imported directory, both count as the user's. Each symlink that a scan examines costs one `llistxattr` more.

**Tests.** `layer.TestTrustedAttributeOfAnyEntryGivesAWarning` and `localdir.TestScanReportsTrustedAttributes`.
