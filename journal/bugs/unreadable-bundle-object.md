# An unreadable object no longer hides the other copies of a pack

**Problem.** With full disks, Garage acknowledges a PUT and then cuts each GET of it short. The writer's read-back rejected `BUNDLE.1` and stored the packs under a later number. But every search ended at the first error
that was neither a miss nor corruption, so acknowledged checkpoints gave `EIO`, and the collector failed on the orphan in each cycle. A tester, which was a model, showed it on three Garage nodes.
The fix was tested with injected errors in a store in memory, and not on Garage.

## The reader, which the staging manager also uses

| Option | Verdict |
|---|---|
| Continue after any error | An outage would cost 8 s of retries for each of 65 keys |
| Request the other keys of every slow read as hedges | It multiplies the requests to a store that is merely slow. [A bounded form](#a-get-that-hangs) came later |
| **After an error or 6 s, request a key that cannot exist, for at most 2 s** | Chosen. A miss shows that the store replies, and the search continues. Anything else ends the read |

A first version probed only after the error, which added 2 s to each read in an outage. It also took an unconfirmed miss for a reply in the last pass, and so waited 97 s for a stalled endpoint.

The reader remembers 4,096 such keys, and requests them only once all others have failed to return the pack. One read waits for at most three keys.
An unreadable key keeps the result `unavailable`. It also outranks a corrupt index of another object, because the staging manager records `corrupt` as a loss.

## A GET that hangs

That rule needs the GET to end. One that hung, or that outlasted the read's deadline, still hid the other copies, and a body that was cut short cost the first reads 8 s.

| Option | Verdict |
|---|---|
| Cancel a late GET once a probe succeeds, and request its key last | A store with fast misses and slow disks would lose the work of each read, and get 65 misses on top |
| **Keep the GET, and search the other keys beside it, for at most four reads of a process at a time** | Chosen. It needs no probe, since an outage costs only those four searches |

The hedge starts after 2 s with no byte, or 500 ms after a failed attempt. Time in the limiter's queue does not count. Only a hedge's success is used, so the proof of a miss is still one serial pass.
A hedge at first ran both passes, and started in the second one too. With one of two endpoints down, a miss then took 330 to 450 requests instead of 119.
Now only first passes are hedged, a hedge has no second pass, and the searches of one read share their unconfirmed misses. That is 119 again.
A key is remembered only if a hedge has found the pack elsewhere, so a slow only copy stays first.
In virtual time, a pack behind one hanging key now takes 2 s, and behind a truncated one 0.5 s instead of 8. Of 100 concurrent reads of a store that takes 3 s, four are hedged at a time.

## The collector and the audit

The store's marker distinguishes an unreadable object from an outage. An orphan whose index is unreadable is assumed to hold every staged, lost or bundled pack of its bundle, and is deleted once each is in a readable recorded object.
Deleting any number that this catalog has closed would be simpler, but such an object can have the only copy of a pack. A search for moved packs continues past an unreadable object, stores what it has found, and fails only for the rest.

## Limits

- A read of a directory store that blocks in the kernel cannot be canceled, so its hedge's result waits for it.
- The collector has no hedge. A scheduled cycle gives up on a hanging object after 15 s, and `tine gc` when the store's client does.
- The catalog has no index of the packs that have left a bundle for their own keys, so they do not keep an unreadable orphan. That matters only if the store also loses such a key, and the orphan recovers.
