# A key whose PUT is in doubt is never used

## The problem

On Garage, a PUT that is interrupted in its last step destroys the object that an earlier PUT of the same key stored: 54 of
800 in [s3-client.md](s3-client.md). That entry stopped PUTs from overlapping at the client, but the client still sent a PUT
again after it gave up on one. Giving up does not stop a request. A paused node's kernel has accepted all of a small PUT, and the
node runs it on resuming, finds the connection closed, and is interrupted. By then the retry has been acknowledged and published.
This came from reading the code, not from a lost object.

## The rule

`Store.Put` sends a request again in two cases only: the transport read no byte of the body, or the store refused it (4xx,
or `SlowDown`). Any other failure returns `errcode.ErrWriteInDoubt`, and the endpoint is avoided. A 5xx is in doubt too: Garage
answers 503 when a quorum write times out, and the slow nodes apply that write later.

The body is revoked under a lock before the test, so "no byte was read" stays true.

## What the caller does

Locators name their pack, and directories with those locators have been encoded and perhaps uploaded by the time a PUT fails.

| Option | Cost of one PUT in doubt |
|---|---|
| Start the attempt again | All of it. An import of 2M files is hundreds of PUTs, so at a failure rate of 1% it would almost never finish |
| Build again with the acknowledged packs as a reference | Reads and hashes every file again |
| Encode a directory only when its children's packs are acknowledged | A small checkpoint takes two PUTs in series, always |
| An alias table from old to new ID | Every reader and the collector need it for ever |
| Upload the same bytes under a new ID, then correct the nodes that name the old one | Chosen: one more upload of that pack, a read of the build's new nodes, and one small pack |

`pack.Writer` retries at once under a new ID, so the pipeline does not stop. When all uploads have ended, `snapshot.Build` walks the
new nodes, if any ID changed, and stores again those above a renamed pack. The pack of corrected nodes can fail in the same way,
so this repeats, at most 8 times. Digests do not cover locators, and stay the same. The test fails each pack of a 30 MB import
in turn, and requires under 2% of extra stored bytes. The superseded nodes stay in their packs as dead bytes.

A backup has no such structure and is periodic, so it starts again under a new name.

## What silence means for a large PUT

A PUT is abandoned only if its endpoint has answered nothing at all, probes included, and another endpoint is healthy. A slow PUT
on a live node continues. The limit was 0.5 s for every size. It is now a twentieth of the call's timeout, which is 0.5 s for
a checkpoint and 1.3 s for 8 MiB, because probes queue behind large bodies on a full link. That ratio is a judgement, not a
measurement. A wrong verdict costs one pack's upload.

## On a real cluster

One run with three Garage nodes, one of them stopped with SIGSTOP, on a shared machine at a load average above 100.

| | Healthy | One node paused |
|---|---|---|
| Checkpoint of one file | 0.04 to 0.15 s | 8 of 8 succeeded. The one that was left in doubt took 0.64 s and stored 2,601 bytes instead of 1,301. Three took 2.1 s, which is Garage's own RPC timeout, and four took under 0.14 s |
| Import of 50,000 files | 1.4 s, 61.1 MB | 5.0 s, 61.8 MB, the same digest |

After the node resumed, `tine verify --all` found no error. With the rule switched off, five test cases fail, one of them on a paused
Garage node. They check the rule: none reproduces the loss itself, whose window is a few milliseconds inside Garage.
