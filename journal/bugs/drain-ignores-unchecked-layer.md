# A drain reported no mount while unmounted layers still waited for the store

A model tester read this in the code. An operator who then emptied the host removed layers that [an outage had left unchecked](unmount-drops-lost-pack.md).

**Cause.** The count had only the listed mounts.

**Fix.** It includes those layers, and a warning says how many there are.

**Cost.** In a store outage a drain may not reach 0 until the store is back.

**Test.** `TestLayerOfAnUnmountInAnOutageIsDeletedAfterIt`.
