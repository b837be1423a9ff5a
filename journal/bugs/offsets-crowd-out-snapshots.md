# A feed's offsets crowded out old snapshots, and passed two other bounds

**Found by** a model that [tested the fixes of the losses](../testing-the-fixes-of-losses.md).

**How it showed.** One `POST /v1/offsets` named 3,000 logs, as the sinks of that many Kafka partitions would. Of the next 400 snapshots, 200 then got `too_stale`, and so would their cursors. Without the request none did.
That was with a heap of 256 MiB, with one partition and with two.

**Cause.** Each kept state was charged 48 bytes for every offset, though states share the table until a record changes it, and tables share the offsets that did not change.
The last round's keys were likewise charged again to each state that followed it.

| option | verdict |
| --- | --- |
| Charge each table once, in full | A sink makes a new table for each write, so it would only halve the error. |
| Keep the table out of old states | A backup is an image of such a state. |
| **Count the holders of each table, offset and round, as of the settings** | A new table costs 5 bytes for each log, and 64 for each that changed. Chosen. |

## Two more

Neither showed on real processes.

- The new test found 170 MB on the heap where 27 were allowed. The log's cache of 16 MiB counted a record's bytes, and holds its decoded offsets too, which are up to fifteen times as large. It now counts both. A real node with 192 MiB had survived 600 such requests.
- Nothing bounded what these records took of the room that a full disk keeps for deletes. In the simulator a flood spent the ballast, and a delete was then refused. On real disks with 64 KiB to 4 MiB free, checkpoints freed the log in time.
  Offsets now get an eighth of that room, as settled keys do. Each kind has its own, so that a sink's retries cannot keep a client from settling.

**Tests.** `KeptHeapTest.offsetsThatSnapshotsShareCostThemNothing` and `offsetsTakeNoMoreThanThatAndTheCacheOfRecords` failed before. So did `SourceOffsetsTest.theyDoNotTakeTheLastRoomOfADiskThatTakesOnlyDeletes`, which fails under `OFFSETS_INTO_ALL_OF_THE_MARGIN`.
