# A stateless gateway keeps request ids by letting the catalog decide

**Built.** Forks, calls by mount id and a status by name add one round trip. A change by name adds two, which misses the target; see the end.

## The problem

A model that tried 0.3.0 as a new user could not start: the API was only on each host's Unix socket, so an orchestrator needed an agent of its own on 600 hosts.
`checkpoint` of a workspace on another host was `not_found`, and a move took four steps on two machines and silently lost `--autosave` and `--owner`.

The gateway had to hold no state, add at most one round trip and 2 ms at the median for 1,000 hosts and 100,000 mounts, and never let a repeated fork make a second mount.
The last is the hard part. A host's request log makes a repetition safe only on that host, and a second replica does not know which host the first one chose.

## Which host gets a repeated fork

None of the rejected options was built, so they have reasons and no figures.

| Option | Result |
|---|---|
| Hash the request id onto the hosts | Load and warmth cannot count. Two replicas disagree whenever a host joins, drains or dies, which is when calls are repeated |
| Record the chosen host in the catalog first | Correct, but each fork costs a second commit and a second round trip. Read-only mounts do this, since they take no lease |
| **Send it anywhere, and let the lease decide** | The catalog already executes a fork once per request id. A try on another host gets `lease_held`, and only then does the gateway look the id up and go to the holder. A first try pays nothing |

The chosen option needed three more things, and a test or a reading of the code found each:

- A host's repetition took over an *expired* lease, which is right on the host that lost it. On another host it gives a second mount beside that of a host that is only cut off.
  For a token the catalog now rejects that. The price is `outcome_unknown` until the host returns, or the caller mounts with a new id.
- A full host noticed its limit only after it had taken the lease. It then deleted the new workspace, so the try on the next host was `not_found`: 3 of 12 forks in the first test with `--max-mounts 8`.
  A gateway's fork always has a name, so the host now claims its path first. One in 12 still failed: a full host that rejected a *repetition* also deleted the earlier try's workspace.
- After mounts got their reconciler, the last step of a fork took the caller's context. When a gateway died, that step failed at random and deleted the workspace, in 3 of 4 runs of the test.
  A local caller that disconnects had the same fault. The step now ignores a disconnection unless it has mtimes to replay.

One storm of 5,000 on the build before the reconciler had 51 such `not_found` errors, at a median fork time of 403 ms. The first guess was that the reconciler had brought the fault above, so that
these had another cause. It was older. The same storm of 1,500 forks in 3 s, with one of two gateways killed at 2 s, ran once on each of three builds:

| Build | `not_found` | Forks that a host failed with "another operation … is still running" |
|---|---|---|
| 2ca30356, before the reconciler | 8 | 8 |
| The parent of 268d5d8d | 2 | 2 |
| After 268d5d8d, the fix | 0 | 0 |

That message is what the last step's lock returns for a cancelled context, and the hosts' audit logs had one for each lost workspace.
Two more such storms with the fix had no error. One of 5,000 in 10 s had no `not_found` either, but its unmounts fell behind, and 1,729 forks met the three hosts' limit of 1,000 mounts.

## Which host gets a call by name

| Option | Result |
|---|---|
| Cache the holder, and let the host reject a stale entry | The old host learns of `mount --force` only at its next renewal. Until then `discard job` would delete the unsaved changes that were kept for a rescue |
| Follow every lease in each gateway | It has the same lag, and sends each replica every fork of the fleet |
| Read the holder from the catalog | Right for `status`. A repeated `discard job` would remove a *later* mount, and a repeated `unmount` would find no host |
| **Bind the request id to the holder, in one command** | The same one round trip as the read, and every try then reaches the host that has the outcome |
| **Put the host's name into the mount id** | No lookup at all, and it works in a control outage. Orchestrators were already told to use `mount_id` |

A name first meant the holder for every call but `rescue`. A model tester followed the `fenced` error's advice after a takeover: `rescue job` saved the fenced mount, and
`discard job` then deleted the *holder's* unsaved files. Preferring the fenced mount would only move the loss to a caller that means the holder, so a discard now needs the name to have
one mount, as on a socket. Its error is also how a remote caller learns a fenced mount's id.

A move uses the same binding to keep the old mount's options, and derives the request ids of its unmount and its mount from its own.

## Placement

Load could have ridden on the hosts' renewals, but that adds work to the leader and leaves the first call to each host waiting for a TLS handshake. Each gateway instead polls each host about once a
second over the connection that its calls use, and counts its own forks in between. Choosing among 1,000 hosts is a scan of 11 µs (`BenchmarkReserveHost`), so no heap or sampling was needed.
The polling of 1,000 real hosts was not measured.

A cold host counts as having four more mounts. That number is a guess. A host becomes warm only by its own report: if the gateway marked it at once, a storm would fill hosts four at a time.
"Warm" is only the last 32 workspaces that the host forked or imported, in `warmWorkspaces` of `internal/host/api`.

Hosts take gateways on their peer port, and tell them apart by the certificate's role. A port of its own would need a restart of the supervisor, a setting, and a second address in the catalog.

All tokens share a gateway's one connection to a host. Go's HTTP/2 server gives a connection the same 1 MiB window as a stream, so one upload that the host was not reading stopped every fork there,
until its 30 s timeout in the test. The windows are now 512 KiB and 1 GiB.

In a control outage the first version tried a fork on four hosts, each of which had to time out, and then looked for an earlier try: 45 s. It now stops at one host when its own polls fail too.

## Figures

`tine bench gateway`, with three servers, four real hosts, two gateways and a tree of 5,000 files, all on one 32-core machine and on tmpfs. Other work kept its load average near 100, so
every wake-up of a process waited, and the differences are upper bounds. Half of 1,000 jobs in 15 s used a socket and half a gateway, in the same run. Medians in ms, of three runs:

| Call | Socket | Gateway | Added |
|---|---|---|---|
| `Fork` | 6.9, 12.5, 11.2 | 8.3, 14.2, 13.0 | 1.4, 1.7, 1.8 |
| `GetStatus` by id | 1.1, 1.3, 1.4 | 2.3, 3.1, 3.1 | 1.2, 1.8, 1.7 |
| `CreateCheckpoint` by id, no changes | 2.7, 3.7, 3.7 | 4.0, 5.3, 5.5 | 1.3, 1.6, 1.8 |
| `GetStatus` by name | 0.85, 1.1, 1.0 | 3.5, 5.0, 4.9 | 2.7, 3.9, 3.9 |
| `CreateCheckpoint` by name | 2.7, 3.4, 3.4 | 5.5, 7.7, 7.9 | 2.8, 4.3, 4.5 |

Four earlier runs of the build before the reconciler added 1.2 ms to a fork at a load average of 60, and 1.8, 2.3 and 3.5 ms at 85 to 100.

Each job of these storms kept its mount for a second. None had an error or a second mount.

| Storm | Faults | Fork p50, p99 | Forks on each host |
|---|---|---|---|
| 5,000 in 30 s | One gateway killed at 15 s | 18.5 ms, 79 ms | 1,214 to 1,301 |
| 2,500 in 5 s, twice | One killed at 3 s | 44 ms, 875 ms; 59 ms, 947 ms | 604 to 680; 577 to 649 |
| 3,000 in 8 s, on disk | Three kills and two restarts; 128 forks were redirected to their holder | 211 ms, 1.7 s | 722 to 796 |

## A status by name in one round trip

A cache of holders that the host validates was the obvious fix, and is wrong: until its next renewal the old host would report `writable` after a `mount --force` that has returned.
The gateway now keeps the mount that it last returned for each token and name, asks it *while* the catalog looks the name up, and uses the response only if both agree. A wrong
prediction costs one cancelled read. Both builds ran alternately, with one gateway and three hosts, 250 jobs on each path, at a load average of 24 to 37. Added medians in ms:

| Call | Before | After |
|---|---|---|
| `GetStatus` by name | 3.2, 1.8, 1.9 | 1.3, 1.1, 1.4 |
| `GetStatus` by id, unchanged | 1.5, 0.9, 0.9 | 1.1, 1.0, 1.2 |
| `CreateCheckpoint` by name, unchanged | 3.7, 2.0, 2.1 | 2.5, 2.0, 2.7 |

With several replicas, the first status of a mount on each of the others still waits for its lookup.

A checkpoint looked safe to send early too, since a stale holder fails it as `fenced`. But the gateway cannot tell a first try from a repetition. After a move, a repetition would save the *new*
mount before the lookup had returned the old one. The time in a UUIDv7 could tell them apart, but only by trusting the caller's clock.

## What remains

- A change by name pays a second round trip and a commit. To save them, the host would have to bind the id itself, inside a command that it sends anyway.
- Selecting a fenced or read-only mount by name reads every pin of the workspace, in the applier.
- A fork that fails for a full disk has used up its request id. The gateway avoids that host for 30 s, but cannot repeat the call elsewhere.

## A discard by name, beside a fenced mount that the catalog cannot find

The catalog finds a name's fenced mounts by the workspace's id. A model tester deleted the workspace and used its name again, and also restored a catalog that lacked the fenced mount.
`discard NAME`, meant for the fenced mount, then removed the live one with its unsaved files.

| Option | Result |
|---|---|
| A discard by name never selects the holder | It is exact, but every remote `discard job` would need an id |
| **An index of deleted workspaces with fenced mounts, by name** | Chosen. It is exact for a reused name, and cannot cover a restore |
| **Each host lists its fenced mounts in the status that gateways poll** | Chosen for a restore. It costs a discard nothing unless a host has listed that name |

The hosts' lists were built first, and were meant to cover both cases. The tester's script for the reused name still failed, because it takes over, deletes, forks and discards within one poll. So the index followed.
Tests: `TestDiscardByAReusedNameKeepsTheLiveMount` and `TestDiscardByNameSeesAFencedMountThatARestoredCatalogLacks`.

## An aborted upload could be imported

The Python SDK's test failed once: a source that raised an error after a complete archive had created its workspace. The host stopped reading at the archive's end marker, and so raced with the caller's abort.
`tar` fails in just that order for an unreadable file. The host now reads to the clean end of the stream before it imports.
