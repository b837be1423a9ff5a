# A transaction's marker fails a replay after a jump of seq

**Found by** the model that tested the last fixes, in 2 runs of 2. No listing is wrong.

**How it shows.** A young compacted topic has a transaction. Both nodes restart, one with an empty disk, and seq jumps. A replay of puts then fails with "compaction may have removed records".

**Cause, by reading.** `Index.hasGoneBack` takes any jump for a recovery, so no gap is excused. [A marker looks like a gap](marker-fails-patch-sink.md).

**Fix.** That of the marker. The sink still trusts no gap after a jump, since a jump says that writes may have been lost. So a replay still fails there if records were really compacted.

**Test.** `known-issues/run marker-fails-replay-after-leap`.
