# Each request below a directory with 60,000 subdirectories took 20 ms

Found by a model tester, who projected 35 minutes for a crawl.

The worker rebuilds a directory's prefetch hint by scanning its parent, and caches the siblings on the way. In a parent larger than
that cache the scan evicted its own results, or timed out, and every request repeated it. A parent of more than 8,192 entries is no longer
scanned. Its subdirectories get no hint unless a lookup has cached one, which costs only their prefetching.

Test: `TestRequestBelowAWideDirectoryDoesNotScanIt`, which fails without the fix. The tester's reproduction went from 35 ms to
0.26 ms for each subdirectory.
