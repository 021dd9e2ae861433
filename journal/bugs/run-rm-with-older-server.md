# `run --rm` fails with a host of 0.3.0 and a server of 0.2.0, which is no supported pair

A model tester saw it once: "the mount's lease had ended", and the workspace stayed.

A host now asks for the deletion in its `Release`. A server of 0.2.0 ignores those fields, ends the lease, and reports no deletion, so every such run fails in this way. Nothing is lost.
The changelog's steps upgrade the servers first. Falling back to a deletion by name would bring back [the deletions on stale knowledge](reaper-deletes-unmounted-workspace.md), so nothing was changed.
