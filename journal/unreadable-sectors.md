# Sectors that cannot be read

## The problem

[Mending](mending-damage.md) had been tested with wrong bytes. A real disk more often returns none: `read` fails with `EIO`, and a mapped page raises `SIGBUS`. We put one node
of three on a small FUSE file system that fails one 4 KiB sector until all of it is written, as a disk does.

| the sector was in | before | now |
| --- | --- | --- |
| A stored listing, met by an export or a search | 500, and then the scrub ended the process | 503 `lagging`, mended |
| A segment's first sector, its index or its last sector, at a start | The process ended | Mended, and serving within 5 s of the start |
| The index of a segment that is not loaded | The process ended | Mended |
| The log | The process ended | Mended, and sound at the next start |
| `identity` | The process ended at its start | Rewritten from its other slot |

## What the JVM does with `SIGBUS`

In a load or a copy it skips the instruction and throws `InternalError`. Compiled code gets that error late, when some method next returns. In its routines for CRC32C and
`mismatch` it has no such handling. So mapped bytes must never reach those, and no code may read a mapping where an error at an unknown point cannot be survived, as on the loop.

| verifying a block of 16 KiB | ns, three rounds on a busy machine |
| --- | --- |
| The checksum of the mapping, as before | 451 to 796 |
| A copy, and its checksum | 515 to 883 |
| `pread`, and its checksum | 1,635 to 2,237 |

Searches verify blocks of segments that are not loaded, so blocks and stored listings are copied. All that is cold uses `pread`, which fails at once and can be simulated: sealing,
footers, trailers and repairs. So do idempotency keys, which the loop looks up. A call for each run and key would be too slow, so a primary copies each run's filter to the heap, at 2 bytes a key.

## Wrong turns

- **A copy that faults writes nothing.** The buffer still held the previous listing with its own valid checksum, and when both had the same length the wrong listing passed. The late
  error ended the request all the same, but nothing should rest on that. A test that cuts a mapped file short found it in one run of three. The checksum's place is now cleared first.
- **Ignoring a fault in a prefetch**, since the real read follows. But the error that arrives there may be a late one from an earlier load, whose garbage would then go unnoticed. No fault is
  ignored. One that cannot be placed makes the node verify all its files.
- **Writing only the bytes that differ.** To write part of a sector the kernel must read the rest, so the repair itself failed. Such a sector is now written whole.
- In the log, one sector holds many records, and the frames between them belong to no piece that a peer has. A running node knows them and writes them again. A node that is starting does not, and
  gives up its log. It must not take a frame that it cannot read for the log's end: that would lose synced records under the same disk id.

A sector that stays bad after it is written fails the sync, which still ends the process.
