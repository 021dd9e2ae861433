# HTTP/2 or a binary protocol between peers

A job makes about 50 peer requests, on hosts whose one or two cores also run FUSE and the job. Both options ran on loopback with
the same mutual TLS. HTTP/2 was bare `net/http`, with frames and windows that fit a whole reply. It is in commit 78a86c3, and
aa31e5b removed it.

CPU time of both ends for one serial read, in µs: the range of three or more runs on a loaded 32-core VM.

| Reply | Threads | HTTP/2 | Binary | Binary, without joining TLS records |
|---|---|---|---|---|
| 16 KiB | 1 | 109–152 | 36–54 | 49–63 |
| 64 KiB | 1 | 195–271 | 87–136 | 100–136 |
| 256 KiB | 1 | 473–741 | 385–538 | 446–486 |
| 16 KiB | 2 | 491–525 | 222–260 | 200–249 |
| 64 KiB | 2 | 583–765 | 373–423 | 376–417 |
| 256 KiB | 2 | 1,253–1,495 | 927–1,063 | 809–1,001 |

The binary protocol takes 35–65% of the CPU for the usual 16–64 KiB, with 12 allocations against 75. It also shows when the last
byte came from each peer, which the failure detector needs. It costs about 600 lines.

A wrong guess: `crypto/tls` makes one system call for each 16 KiB record, so joining a frame's records into one write should gain
a lot. It gains a little on one thread and loses a little on two, where the receiver otherwise decrypts while the sender encrypts.
It stays because it sends a reply's header with its payload, but its effect on a real network is unmeasured.

A new connection costs about 2 ms of CPU at both ends together (`BenchmarkConnect`: X25519 and P-256), as much as 15 to 20 reads on
one thread, and two more round trips. So connections are opened when the list of hosts arrives, 4 ms apart on average.
