# A test's bound on the upload after one edit failed once in about 230 runs

`TestCompatibility/one-page-of-a-large-file` overwrites 3,492 bytes of 1 GiB from `/dev/urandom`, and allows 600,000 uploaded bytes. One run uploaded 860,875.

**Is the product wrong?** No. An edit can remove or add the end of a chunk. The following chunks then have other starts, and differ until a new end meets an old one. A simulation ran the same edit at 258,048 offsets
of 2 GiB of seeded data, with `object.FindChunkLength`, and added the sizes of the chunks that changed:

| Median | p99 | p99.9 | Largest | Over 570,000 | Over 830,000 |
|---|---|---|---|---|---|
| 80,549 | 455,127 | 763,618 | 1,133,424 | 0.43% | 0.06% |

So the chunks alone explain the failure. The cut points are part of every stored digest, and cannot change.

**Fix.** The input is seeded and the bound stays. A larger bound would have hidden a doubled upload in the usual case, and would still fail at some rate. `TestEqualContentIsUploadedOnce` appends to such a file, and is seeded too.
