# A test counted one step of an image's growth as used space

`TestLargeAllocationSucceedsAfterBurstOfForks` failed once in the guest of Linux 6.1, with 38 MB against a bound of 9.8 MB.

`GetSpace` reads the filesystem's free blocks, and then the blocks of the reservation. If the allocator releases a part of the reservation in between, that part counts as used. Its smallest step is 32 MiB, which fits the excess.
The test now holds the allocator while it measures. Its bound and workload are unchanged.

The cause is from reading, and I did not make the failure repeat. I did not check whether every caller of `GetSpace` in the product holds the image's mutex.
