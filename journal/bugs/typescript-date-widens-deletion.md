# A `Date` as `olderThan` deleted every workspace of a selector

A model tester found it. In JavaScript, `client.delete({ selector, olderThan: new Date(...) })` deleted workspaces that were seconds old. A `Map` of labels was dropped silently.

**Cause.** The SDK checked a request's own keys against the schema. A `Date`, a `Map` and a `Promise` have none, so each became an empty message. An empty duration is no age limit.
Keys that start with `$` were skipped too, which is all that some libraries' durations have.

**Fix.** A request, and each message and map in it, must be a plain object. Only `$typeName` and `$unknown` are skipped, and a nested `$typeName` must be the field's, since a timestamp has the fields of a duration.

A second model tester then deleted a new workspace with `olderThan: { seconds: undefined }`, and `{}` did the same. A duration must now have `seconds` or `nanos`, as each result of `create` has. An explicit 0 is still no limit.
The Python SDK takes only a `timedelta`. In the protocol's JSON a duration is a string, and in its binary form an empty duration is the encoding of 0, so the daemon can reject nothing more.

**Cost.** An instance of the caller's own class is rejected too. `{ ...request }` passes.

**Test.** `TestTypeScript`, among its invalid arguments.
