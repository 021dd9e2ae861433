# Two SDKs with the Go client's contract

**Problem.** Callers in Python copied about 40 lines from an example, and those in TypeScript wrote their own. The example had no timeout, could not read a stream or reach a gateway,
and after a lost reply it could report a later `unavailable`, which says that nothing has changed.

**Decision.** [Each SDK](../docs/api.md#python-and-typescript) ports the Go client's rules over its language's own HTTP/1.1 client. A buf plugin, `sdk/protoc-gen-sdk`, writes the methods.

## Options

None of the rejected ones was built, so only the chosen ones have figures.

| Question | Option | Result |
|---|---|---|
| Python's messages | `protobuf` and a Connect or gRPC library | Two or more dependencies, whose versions must suit every other package in an orchestrator. No `datetime`, and no paths as `os.listdir` gives them |
| | Written by hand, with a test against the schema | Every new field would be typed twice |
| | **Generated dataclasses, and JSON** | No dependency. The codec reads the annotations. Streams pay for base64 |
| Python's I/O | asyncio | The standard library has no HTTP client for it, and a second flavour doubles the retry code |
| | **`http.client`** | A long call needs a thread that polls its progress, and shuts its socket down after the timeout |
| TypeScript's transport | `@connectrpc/connect-node` | From 2.2 it needs Node.js 22, and the tests run on 20. The contract also needs to know whether an attempt ever had a connection, which is simplest at the socket |
| | **`@bufbuild/protobuf` and `node:http`** | The library has the types and both encodings. Connect's framing is a prefix of five bytes |
| Whether a method changes anything, and reports progress | A table in each SDK | Three copies |
| | Options in the schema | The best place, but the Go client and the gateway would have to move to it too |
| | **The plugin reads the Go client's calls** | One copy. Generation fails for a method that the Go client lacks |
| A directory through a gateway | `tarfile`, and a package from npm | Two implementations and a dependency |
| | **`find` and `tar`** | The digest equals that of an import on the host, which a test checks |

## Keeping three clients equal

`test/sdk` has a daemon that answers each attempt from a script: a broken connection, a rejection, silence, half a stream. Each of its 31 cases runs with the Go client and with each SDK,
and compares the result, the number of attempts, the request id and the headers. Four faults were put in on purpose, two in each SDK, and each failed a case.

## Figures

They are from three runs on a shared 32-core machine with a load average of 20 to 30, over one host's socket. The file had 128 MiB of random bytes and had been read once.

| | Python 3.10 | Node.js 20 |
|---|---|---|
| `GetHostStatus`, median of 1,000 | 0.29 to 0.33 ms | 0.46 to 0.60 ms |
| `StreamFile` | 165 to 189 MB/s | 269 to 310 MB/s |

## What went wrong

- The guess was that a gateway hides a worker's death as the socket's client does. It did so only for a call that is bound to a host. A fork that had no lease yet went on to the next host, and with none left
  it ended as `outcome_unknown`, in both SDKs. The gateway now repeats such a call on the last host. It cannot repeat an upload, whose bytes it does not keep.
- The first version gave `tar` the whole directory. The host rejects an archive with a FIFO, where an import on the host only warns, so `find` now selects the members.
- protobuf-es writes `-1` into the JSON of a `uint32`. The daemon's rejection then read as "older than this client". Each request is now also encoded in binary, which checks the ranges.
- protobuf-es drops a field that it does not know, so in JavaScript a misspelled `selector` would have widened a deletion. The SDK checks the names first.
- A cancelled poll for progress counted as a failure of its gateway. That would have sent the polls of other calls to a replica that does not run them.
