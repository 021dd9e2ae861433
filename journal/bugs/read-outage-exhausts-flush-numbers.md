# Six minutes of failing GETs used up a staged pack's keys, which made its checkpoint unmountable for good and stopped all backups.

A model tester let PUTs work and GETs fail after a short outage. The pack was then listed as stuck, and stayed so on the healthy store.

**Cause.** The probes that guard a pack's 32 key numbers tested only PUTs, while a flush also needed a read of the marker. Each pass took a number, wrote it, and discarded the result.

**Fix.**

- A probe is now exactly a flush: it is [read back](../read-back.md) too.
- Some other fault may still pass the probes, such as one of a single prefix. So from the ninth number on, a pack needs an age that doubles with each, and the last needs 97 days.
  After such a fault the flush can be late by as much as the pack's age.
- For a pack that has no number left, as release 0.2.0 may have left it, the leader reads the keys that it wrote, oldest first, and records one that is intact.
  That key's PUT may have been in doubt, but hundreds of probes have succeeded since.

**Not chosen.** Writing a key again is unsafe on Garage. More numbers would change the format, and lengthen every search for a missing pack.

**Tests.** `gc.TestStoreThatFailsEveryGetUsesNoKeyNumber`, `TestPackWithNoKeyNumberLeftIsStoredOnceAKeyCanBeRead` and `manager.TestKeyNumbersLastForMonths`.
The tester's reproduction passes.
