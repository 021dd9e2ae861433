# An ended job's usage is in the result of its removal

**Built.**

## The problem

`tine status` had a mount's read waits and copy-ups, but only while it was mounted, so a slow `tine run` could not be explained afterwards.
A model also saw four unmounts take 7 to 35 s on a loaded machine, with no line in the log. Their cause is still unknown.

## Decisions

The rejected options were argued, not built.

| Question | Choice | Rejected |
|---|---|---|
| Who collects the figures | The daemon, at the start of an unmount or a discard, which covers `run --rm` and the API's callers | A `status` from `run` before its unmount, which costs a capture and a comparison with the head |
| Where they are kept | In the response, which the request log stores for a repetition | The catalog, which would grow by a row for each job. A metric label for each workspace |
| Copy-ups | The walk of `status`, given 250 ms. After that the fields are absent | A counter: the kernel copies up without telling the daemon |
| The time to mount | In memory. Its absence also shows that the read counts have started again | The mount's record, which is written before the mount is ready |
| A slow call | One line with the summed time of named steps | A tracing library, which needs a collector before it explains anything |

The line is at the level `INFO`, and is rate-limited, because an outage makes every call slow. Streams are left out, since their reader sets their duration.
