# The BPF deadline

## The problem

Writes stopped at the grace deadline only if a process of the daemon was running. With the whole daemon killed or paused they never stopped. The immutable flags
also take seconds on a large layer, and cannot stop `write` on a mapped file.

## The design

BPF programs on the kernel's `security_*` functions look the overlay's device number up in a map of deadlines. They are of type `fmod_ret`, which needs no `bpf` in the list
of security modules. They are assembled in Go from the running kernel's BTF, because parameters move between versions, so there is no compiler and no object file.

| Question | Choice | Why not the other |
|---|---|---|
| One deadline for the host, or one for each mount | Each mount | A renewal that finds one lease lost would reopen that mount until its switch |
| Replace the flags, or precede them | Precede | An unmount needs the flags' wait for running writes. And the kernel skips a tracing program that is already running on the same processor, which full preemption allows |
| Who deletes an entry | The kernel, when the superblock ends, and again when a new one gets its number | A dead daemon cannot, and the next overlay with that number might be a container's |
| Detach while no mount exists | Only when the daemon stops | The first fork would wait for about twenty attachments |

## Overhead

`BenchmarkDeadline` under `qemu -icount shift=0`, where a nanosecond is one instruction. Linux 6.1, median of three runs. Wall time under emulation varied by a factor of two
and showed nothing. It has not been measured on real hardware.

| Instructions | No programs | Hook on `security_inode_permission` | Hooks on the operations |
|---|---|---|---|
| `stat` outside a mount | 4,550 to 4,590 | 5,309 | 4,611 |
| `stat` in a mount | 5,347 | 6,411 | 5,410 |
| `write` of one byte outside | 2,570 to 2,580 | 2,807 | 2,875 |
| `write` of one byte in a mount | 3,560 | 4,249 | 4,247 |

The first version (ad7053d) had one hook for opens and for all changes to a directory. It ran for each component of each path on the machine. Nine hooks on the operations themselves
replaced it. On 6.12 the results were alike but noisier: a write outside went from 2,636 to 2,891, and one inside from 6,002 to 7,172.

## What went wrong

- The read-only switch detected a read-only superblock by the `EROFS` of a `removexattr`, which the programs now give too. It now unlinks a name that is too long, which fails before any hook.
- Sockets and FIFOs pass the same hooks as files, and a control socket can be inside its mount. They are exempt, as on a read-only filesystem.

Stores through an existing mapping are not stopped, nor is `mprotect` of a shared read-only mapping of a writable descriptor.

The first version tried to load wherever BTF exists, so every host of a local cluster or a test would have added its programs to the developer's machine. Local clusters now
turn `bpf_deadline` off, and only the guests of `test/kernels` turn it on. The one Linux 7.3 on which that version ran denied the load with `EPERM`, so they are known to work only on 6.1 and 6.12.

## Several processors, and preemption

`TestDeadlineStopsConcurrentWritersOnEveryProcessor` lets two writers for each processor spin across the deadline. With four processors and voluntary preemption, the tracing programs passed it on Linux 6.1 and 6.12.
With `preempt=full` on 6.12 a late write succeeded in 2 of 3 runs: while a preempted task is inside a tracing program, every other task of that processor skips it.

The kernel makes no such check for a program of the BPF security module. So the same instructions are now attached there if the module is enabled, and the guests test both kinds.
With the module and `preempt=full`, the test passed 8 of 8 runs on each kernel.
A second copy of each tracing program would only make the skip rarer, at twice the cost, and was not built.
