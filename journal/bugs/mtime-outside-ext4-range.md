# An mtime before 1901 or after 2446 changes when its file is copied to the layer

Found by a model tester, who imported a file of the year 3000 from tmpfs. After an edit, a restore succeeded with no warning, but saved the year 2446, and so had another digest than its target. `chmod` has the same effect.
The tester also saw an untouched fork with a root of 1601 count as unsaved, which no longer happens.

**Cause.** A snapshot keeps any mtime. ext4 has 34 bits of seconds, and the kernel clamps a time to that range with no error.

**Open.** No fix has been tried. An import could clamp the time and warn, but that leaves the snapshots that exist. For those, a capture would have to keep the head's mtime wherever the layer has its clamped value.

Test, expected to fail: `layer.TestCopyUpKeepsAnMtimeOutsideTheRangeOfExt4`.
