# A standby with a hung disk was listed again at once

**Found by** the replication tester, a model. The standby was dropped and listed again about once a second. After a restart of the primary the takeover then waited for it.

**Cause.** Once it was no standby it acknowledged records without syncing them, and so seemed level.

**Fix.** A node whose sync has been under way for a second acknowledges nothing that it has not synced. After 5 s its `trouble` says that its disk hangs, and no takeover counts on it.

Listing a standby only after its own sync was considered. While it is merely proposed it would still push out a sound standby of another zone, and delay the dropping of a dead one.

**Test.** `ProgressTest.aStandbyWhoseDiskHangsStaysOutOfTheGroup`, which failed before.

**Cost.** Such a node falls behind, and stops serving. A replica whose disk hung unnoticed can still be listed once, for 2.5 s.
