# The MCP server is a client of one mount, whose results fit a model's context

**Built.**

## The problem

A model that tried 0.3.0 as a new user wrote its own server of 15 lines for the control socket. It worked, but a patch had no bound, and an error reached the agent with advice for a shell.

## Choices

The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Where it runs | A command on stdio that calls the API. It has exactly its socket's or token's rights | An HTTP endpoint of the daemon: a second parser and a second authorization in a process that is root |
| Which mount | The one in its argument | An argument of each tool. On a host's socket a model's slip would then restore another job |
| A daemon that is down | The server starts, and each tool reports it | Failing at the start, which only the client's log shows |
| Results | The JSON of `--json` as text, and content in a block of its own | Structured content as well: the protocol asks for a copy as text, which doubles the size. Content inside JSON escapes each line of a patch |
| A page that is too large | Ask again for fewer rows | Cutting it, since only the daemon can make the token for the rest |
| A patch that is too large | An error that names the missing files, and then the others | A success with a note, which is easier to take for the whole change |

The SDK checks arguments against the schema before the tool runs, and its error has no code. A middleware gives it one. The seven tools' definitions are 4.9 KB.

With the TypeScript SDK 1.32.3 as the client, on a control socket and a tree of one file, a checkpoint took 16 ms, a restore 60 ms, and each read 7 to 15 ms, in one run.

## Start-up

Every command pays for the initialization of every package. These are sums of each package's least time in 60 runs with `GODEBUG=inittrace=1`, on a loaded machine.

| Build | Sum in ms |
|---|---|
| Before | 5.7 in the first comparison, 6.1 in the second |
| With the SDK | 6.2 in the first. Its ten new packages took 0.23, half of that in `jsonschema` |
| With two of Tine's own initializations deferred | 5.4 in the second |

The SDK's share cannot be deferred without a second binary. The trace showed two larger ones: a benchmark filled a block of 1 MiB (0.57 ms), and the gateway decoded the API's schema (0.23 ms).
The binary grew from 60.8 to 63.3 MB.
