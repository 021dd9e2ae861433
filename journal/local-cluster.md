# Running nodes that outlive the command

## Problem

`dev up` exits while its nodes run on, tests run many clusters at once, and `dev down` must find everything that a killed
host left. No daemon keeps track.

## Ports

| Option | Verdict |
|---|---|
| Listen on port 0, close, hand the port to the node | No. The port is ephemeral, so any outgoing connection may take it while the node is down, and Raft members must keep their addresses |
| A random port outside the ephemeral range, probed | Not enough. A probe cannot see the ports of another cluster's stopped or not yet started node. With 16 clusters of 10 ports among 17,000, some pair picks the same port about half of the time |
| One 127.x.y.z address for each cluster | No registry needed, but proxy exceptions and firewall rules often name 127.0.0.1 alone |
| The probe, plus a symlink from the port to the cluster's directory, made under a lock | Chosen. The reservation ends when the directory is deleted, so a crashed test needs no cleanup |

## Processes

A pid file misses the worker and goes stale. Each node is a session, and a session id is not reused while it has a member.
After that it may be, so a member must also have the node's directory as its working directory. A cgroup would be exact, but
containers often have none that is writable.

Killing repeats until the session is empty, because a supervisor may be starting a worker at that moment. A process counts
until its last thread is gone: a zombie leader's other threads still hold the port and the file locks. A killed worker may
also have a thread inside its own FUSE mount or a frozen layer, so a kill that has not finished after 0.5 s aborts that
connection and thaws the layers. Doing so at once would spare the restarted daemon a case that a real crash gives it.

## Mounts

A host's mounts may be anywhere, and the host may be dead, so `dev down` does not ask it.

My first version looked in `mountinfo` for overlays whose `upperdir` is below the node's directory. The test with a killed host
failed: layers are mounted by descriptor, so the options read `/proc/self/fd/41/upper`, and the ext4 volumes are in no mount
namespace at all. The chain that works starts from the kernel's list of loop devices: the backing file gives the node and the
layer id, even after the data directory is deleted, and the overlay's source is `tine:` and that id. Each layer is thawed first,
through its device, because a frozen filesystem outlives its unmount and would hold the device until a reboot.

## Timings

Wall time of the command on a shared 32-core machine with a load average of 33; three runs for 2 hosts, one for 50.

| Cluster | First `dev up` | Later `dev up` | `dev down` |
|---|---|---|---|
| 3 servers, 2 hosts | 0.59–0.64 s | 0.32–0.35 s | 0.21–0.33 s |
| 3 servers, 50 hosts | 4.6 s | 2.1 s | 1.0 s |

All nodes start at once, and readiness is polled from 2 ms up. Each figure includes about 21 ms in which the binary starts
(`tine version`, mean of 30 runs), as every command does: one binary initializes the servers' libraries too. Those are many
small costs, the largest about 1 ms, so I left them. A program that needs the last milliseconds uses the Go client.
