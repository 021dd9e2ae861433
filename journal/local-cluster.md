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
also have a thread inside its own FUSE mount or a frozen layer, so the kill aborts that connection and thaws the layers.

## Mounts

A host's mounts may be anywhere, and the host may be dead, so `dev down` does not ask it. It takes from `mountinfo` whatever is
below the node's directory, every overlay with a layer there, and every bind mount of those.
