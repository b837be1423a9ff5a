# bad-header-hides-damage

**Found by** a model, working as a tester.

**How it showed.** Three stopped nodes each got a bad bit in the header of their newest log file, and one in a different record. None reported damage, and 14 of 20 acknowledged writes were gone.

**Cause.** A header that failed its checksum was read as "nothing was synced", so the damaged record passed for a torn tail.

**Fix.** The identity says which files have been synced, and each of those had a header. If that fails its checksum, the position is recovered from the checksum, or is believed if part of the checksum fits it. Failing both, every record in the file counts as synced.
The first fix had only that last rule. `TornMergeTest` showed that a power cut which tears both the header and the tail then passed for damage.
A later record's `knownCommitted` would not do as evidence: a replica has committed records that it has not synced.

**Tests.** `DamagedFramingTest.aBadHeaderDoesNotMakeDamagePassForATornTail`, which fails under `LOST_HEADER_SAYS_NOTHING_WAS_SYNCED`.

**Cost.** A tail that really is torn, in a file whose header is beyond recovery, is repaired from a peer.
