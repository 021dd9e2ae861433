# A long scan counted as no progress, so a healthy checkpoint could time out.

A model tester found this with 200,000 new files and `--timeout 100ms`. Only the build reported progress, and the capture before it did not.

A tracker now counts its steps: examined names and reads of files, which covers the hashing and copying of large ones. Its phases that only compute cannot stall, and count as progress throughout.
A capture reports every 10 ms in which that has advanced, also while it waits for another call's scan. `status` and `unmount` had the same gap. It costs one goroutine for each capture.

`TestScanReportsProgress` shows it. The tester's reproduction passes.
