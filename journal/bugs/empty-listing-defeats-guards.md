# One endpoint's empty listing counted as proof that the store was unused, or had no earlier restore

A model suspected this from reading the code. A fake S3 store with two endpoints showed it: a listing came back empty although the other endpoint had the object. It was not shown on a cluster.

**Cause.** A missing object needs a second endpoint's agreement, but a listing took the first reply. An empty body was already rejected, so it takes an endpoint that serves another, empty bucket of that name.
[The guard of a new catalog](bootstrap-deletes-existing-store.md) and `cluster restore` act on absence before the server has a marker to test.

**Fix.** In those two, an empty listing is handled as a missing object is: a second endpoint must agree, and one that has objects wins.

**Not everywhere.** The collector's listings are often empty, and would stop whenever one of two endpoints is down. `cluster recover` must work without the store.

**Cost.** With two endpoints of which one is down, a new catalog waits and a restore is `unavailable`, until that endpoint is back or is removed from the settings.

**Test.** `TestConfirmedListingIsEmptyOnlyIfTwoEndpointsAgree`.
