# Cleanup against standby reads

## The problem

The primary merges dozens of times a minute, and each merge makes its inputs garbage. A replica may be 20 seconds
into a 30-second export of exactly those inputs. Something has to give: replay waits (and every other reader goes
stale), the reader fails, or somebody keeps the data (and a paused replica fills a disk). We knew it would be routine
and not rare from the rates alone: with exports always running, every merge retires something that is being read.

## What others do

From reading their source, manuals and bug reports; nothing here was run.

| system | how | what goes wrong | what we took |
| --- | --- | --- | --- |
| PostgreSQL, `max_standby_streaming_delay` | replay waits for the reader, then cancels it | one long query makes the whole standby stale | replay never waits |
| PostgreSQL, `hot_standby_feedback` | the standby reports its oldest snapshot | the report races cleanup, and vanishes on disconnect | report, but let correctness rest on nothing reported |
| PostgreSQL, slots | the report outlives the connection | an abandoned slot fills the disk; its limit counts log only, and acts only at checkpoints | a lease, an age limit and a byte limit that counts segments too |
| PostgreSQL, `old_snapshot_threshold` | cleanup overtakes readers, which should then fail | the checks were scattered and some paths missed them; it was removed | never reuse bytes that a reader can reach, and check revocation in one place |
| ParadeDB | LSM segments in Postgres pages; a merge edits a copy of the segment list and swaps its head | replicas once read a half-applied list; it needs feedback and a slot, and describes no expiry | a merge is one record and one reference swap |
| Neon | leases on a log position, in memory | a new leader knows no leases | a new primary holds everything for one lease |
| Aurora | storage keeps what the slowest reader needs | one long query stalls collection for all | the limits above |
| Lucene's replicator, nrtsearch | each node counts references to its own files; merges are copied ahead | a slow replica stalls the merge; a new primary reuses a file name | copy ahead with a deadline; the epoch in every name |
| OpenSearch | the same, per reader | its first test passed with the files already deleted, since open handles hid that | our tests look at the directory |
| RocksDB secondary | keeps every file open | files vanish before it opens them | a node appends a record only once it holds the file |

## The options

1. **Local reference counts only**, as in Lucene. No feedback at all, and a long export costs only its own replica's disk.
   It is the simplest, and it is safe. It lost on one requirement: an export or a cursor must go on, exactly, on *another*
   replica when its own dies, so the others must keep that snapshot too.
2. **Pins on named snapshots**, each kept apart. It holds the least. But a page cursor is a pin that nobody declares, any
   snapshot of the last lease may be asked for by `at`, and a relay would have to pass up a set rather than a number.
3. **One reclaim point, moved by leases.** Each heartbeat carries the oldest log position used since the last one; relays take
   the minimum; the primary logs `RECLAIM` up to the minimum of the last lease. Chosen. It costs disk: everything that was
   written since the oldest export began is kept on every node.

## Details that took thought

- **Pins are log positions, not seqs.** A merge takes no seq, so after the last write a pin by seq would hold its inputs for ever.
- **Report what was used, not what could be opened.** Since `at` can open any kept snapshot, the second is always the reclaim
  point, which would then never move.
- **A relay passes each report on once.** If it repeated its children's last word, a dead leaf would pin for ever.
- **The primary's lease clock skips its own stalls** (`Self.now`). Otherwise a primary that was paused for longer than a lease
  would wake, find every report expired, and reclaim under exports that had reported faithfully all along.
- **A node that is being copied reports nothing** until its last round, or it would hold the log for the whole copy.
- **A child reports its own committed position too**, so a replica that is merely slow keeps the log that it needs, up to the
  same limits as any reader.
