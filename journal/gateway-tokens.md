# Tokens are signed by the cluster's CA, and enforced in three places

**Built.**

## The problem

In a trial of 0.3.0 by a model, one member of the operator group read another's workspace, took it with `mount --force` and deleted it, in about 150 ms. No log line named the caller or the deletion.
One client made 5,000 forks in 7 s, since every limit was per mount or per host.

## The token

| Question | Choice | Rejected |
|---|---|---|
| Format | A JSON Web Token, by `golang-jwt`. It is verified once per replica, and then cached | Random strings in the catalog: a lookup in each call, or a copy of all of them in each gateway |
| Key | The CA's. Every cluster directory of an earlier release has it, gateways already follow `ca.pem`, and replacing the CA after a compromise ends all tokens | A key of its own, with its own distribution and rotation. With the CA's key, only the CA's own certificate may sign, since a host's certificate also verifies against the bundle |
| Trust in the gateway | The token's header has the CA's certificate, so a URL and a token are enough | A fingerprint in the URL, which breaks every client that appends a path; a public certificate only, which `dev up` cannot have |
| Revocation | A row in the catalog, which gateways poll every 100 ms. That alone [was not enough](bugs/revoked-token-commits-later.md) | A check in each command. A rejection there would have to be ordered against earlier tries of the same request id, and calls by mount id reach no command |
| Limits | Two counters in the catalog, changed by the command that checks them | Counting in the gateway, which two replicas would both pass; counting rows at each fork, which costs the limit's size in the applier |

## Revocations and restores

At first a revocation was only a row, so a restore of an older backup brought the token back at each gateway that started afterwards.

| Option | Result |
|---|---|
| A restore invalidates every earlier token | No write to the store, but every orchestrator stops until an operator has signed new tokens, in the middle of a disaster. It also compares the clocks of two machines |
| Gateways keep the revocations on disk | A new replica has none |
| A backup after each revocation | It costs the whole catalog, and an operator may choose an older one |
| **An object in the store for each revocation** | As for removed hosts. A restore applies them before its catalog serves a call. `token revoke` pays one PUT, within the half second that it waits anyway |

## Where a rule is enforced

The gateway sees names, so it checks those, from one table with an entry for each method and each field. A field with no entry is denied, and fails a test. That test caught
three fields of other changes (`mtimes`, `discard_excluded`, `copy_up`) within minutes of being written.

Filtering the rest at the gateway was the first idea, and it leaks. A page token of a listing is the next workspace's name, `skipped_count` counts others' workspaces, and a digest resolves to
whichever workspace has it first. So the grant travels on to the catalog, which applies the patterns while it scans, and reads only the ranges of their literal prefixes.
A mount id does not name its workspace, so the host checks that one.

A review of the host's code found one more leak. Mounts of one uid share recent uploads, and all tokens have the same uid by default, so `uploaded_bytes` told one team whether
another's workspace held a file: 2 MB or under 100 KB. Sharing now needs the same token too.

A model tester then found two more, and a third fault beside them:

- Access followed from the name, but `main.advance.DIGITS` has the content of the advance's *target*. A token with `--read 'main*'` read another team's private commit there, and one with
  `--write 'main.*'` could have planted the workspace that every team's forks trust. Naming the result after its target would leak the checkout instead, and a label would need a lookup where the
  gateway has only the name. So no pattern matches a derived name: a detached import follows its trunk, and an advance needs `*`.
- A read-only mount belonged to its uid, which tokens share by default. It now belongs to its token, at the price that a replacement token cannot remove it.
- A move of a protected workspace unmounted it, and then could not mount it. The command that binds the move now checks that, and the token's limit of mounts.

Derived workspaces stay outside `--max-workspaces`. Charging them would fail one team's advance for a workspace that it cannot delete and that all share.

## Import and edit with no path

A remote caller may name no path of a host, but the main job starts with an import and has an edit.

- `import` uploads a tar archive, which the host unpacks as the token's uid, and imports as it does any directory. The digest equals that of a local import.
  Building the tree straight from the stream would save the scratch space, but needs a second importer.
- `import --git` uploads a pack. An archive of `.git` was rejected, because `objects/info/alternates` in it can name a path of the host. Each upload has the whole history; a thin pack against the head is the next step.
- `write` writes one file, as the token's uid and inside the mount. Running a command was rejected: Tine does not sandbox jobs, so that would be a shell on the host.

## Floods

A limit that rejects at once fails a script that reads 5,000 logs with 32 threads. A limit that only delays gives a flood no error, and holds its memory. A call now waits up to 100 ms for its
rate, and is otherwise rejected, so few calls in flight are paced and many are refused.

256 loops listed 100 workspaces with one token, on one 32-core machine with a load average above 100. About 1,100 calls a second were served and 3,300 to 5,200 rejected, in 18 to 20 ms on average.
Another token's listing went from a median of 6.0 to 6.6 ms to 11.7 to 14.8 ms, and from a p99 of 11 to 14 ms to 56 to 102 ms, in three runs. So a flood is bounded, but on that machine it was not free for others.
The suspects were a queue that the tokens share, and the cost of the rejections. A repetition with idle cores, at a load average near 30, ran each alone. Another token's listing, in three runs:

| Flood | Served, rejected each second | Median in ms | p99 in ms |
|---|---|---|---|
| None | | 5.3, 5.3, 5.0 | 10, 12, 8 |
| 256 loops | 1,240; 15,000 to 17,600 | 4.4, 4.2, 3.8 | 15, 8, 7 |
| 32 loops | 1,010; 0 | 4.3, 4.1, 4.7 | 19, 8, 15 |
| 256 loops with a revoked token | 0; 17,400 to 24,000 | 4.9, 4.8, 5.8 | 9, 8, 11 |

Neither raised the median, so the earlier rise is best explained by the saturated processors, which the flood's own client shared. No limit was changed.

A request above 64 KiB was recognized by its `Content-Length`, which gRPC does not send, so one token could hold 20,000 bodies of 1 MiB. The gateway now reads the first 64 KiB of such a request to decide.
gRPC was also run once with `@grpc/grpc-js`: unary calls, both kinds of stream, and the errors for a missing token and an oversized body.

## What remains

- A digest that many workspaces have, and the token may read none of, is scanned in full, in the applier.
- `cluster recover` from a lagging server, while the store fails too, lacks the newest revocations until the store returns.
- A gateway's certificate cannot be revoked as a host's can.
- A remote caller cannot ask for a control socket, since that is a path.
