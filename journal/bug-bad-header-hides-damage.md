# bad-header-hides-damage

**Found by** a model, working as a tester.

**How it showed.** Three stopped nodes each got a bad bit in the header of their newest log file, and one in a different record. None reported damage, and 14 of 20 acknowledged writes were gone.

**Cause.** A header that failed its checksum was read as "nothing was synced", so the damaged record passed for a torn tail.

**Fix.** The identity says which files have been synced, and each of those had a header. If that is lost, every record that is framed or sound in the file counts as synced.
A later record's `knownCommitted` would not do as evidence: a replica has committed records that it has not synced.

**Tests.** `DamagedFramingTest.aBadHeaderDoesNotMakeDamagePassForATornTail`, which fails under `LOST_HEADER_SAYS_NOTHING_WAS_SYNCED`.

**Cost.** A tail that really is torn, in a file with a bad header, is repaired from a peer.
