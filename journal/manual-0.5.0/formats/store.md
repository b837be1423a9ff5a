# The data directory

What one node keeps on disk. The segment inside a part has [its own page](segment.md).

## Files

| name | holds | goes |
| --- | --- | --- |
| `identity` | The cluster id, the disk id and the promised epoch | Never |
| `ballast` | Zeros: room for control records and a checkpoint when the disk is full | Never; it shrinks and grows |
| `log-DISK-N-FIRST` | Records from position `FIRST` on, and the small parts inside them | When the checkpoint has passed its records and names no part in it |
| `checkpoint-DISK-POSITION` | The whole state after that record | When a later one is durable |
| `segment-EPOCH-N`, `versions-EPOCH-N`, `keys-EPOCH-N` | One large part | When neither the checkpoint nor a later record names it |
| `changes-EPOCH-N` | One [round](#late-changes) of a merge's late changes | When the checkpoint has passed the merge's record |
| `prepared-EPOCH-N` | The commit of a [`PREPARE`](#partitions), if it came with an image | When the checkpoint has passed its round |
| `image-EPOCH-POSITION` | A checkpoint that another node is copying | When that state is reclaimed |
| `scratch-N` | A peer's copy of a damaged piece, or listings being indexed for a new field | When that work ends, or at the next start |
| `mending-FROM-TO-FILE` | Nothing; it says that those bytes of `FILE` are being repaired | When they are synced, or at the next start, which writes them again |
| `coordinator-subject` | The subject by which [an existing ensemble](../security.md#an-existing-zookeeper-ensemble) knows the node, as text | Never |
| `doubted-EPOCH-POSITION/` | A data directory with a write that [may have been lost](../replication.md#what-is-not-survived). It is made of hard links and copies, as `unfinished-copy/`. | When you remove it |
| `LOCK` | Nothing; it keeps a second process out | Never |

`DISK` is the disk id in hex. A node that gives up its log, after damage that no peer can repair or to install an image, writes the files of a
new disk id and then stores that id, so the switch is one step. A file that a reader or a job still uses stays until it
has left. Log files are sparse: `du` and the status's `disk_bytes` give their size, and `ls -l` does not.

A *part* is a segment of listings, a segment of [versions](../versions.md), or a run of idempotency keys. It has the same name,
length and checksum on every node. The parts of a flush, and the output of a merge of up to 1 MiB, lie inside their record and are read there. Larger outputs are
copied ahead as files.

A part that was copied ahead for a merge or a batch that is then given up goes about 3 s after its offer has ended, or at once from a disk that is short.
Until the log format is 3 it stays for ten minutes.

## Conventions and versions

`i8`, `i32` and `i64` are little-endian. Other numbers take seven bits a byte, low bits first. A list (`x...`) or a
UTF-8 string follows its length, and `x?` follows a byte of 0 or 1. Checksums are CRC32C. Headers and footers are stamps:

    stamp(values) = magic:i32 version:i32 value:i64... crc32c:i32

| format | magic | version | written by |
| --- | --- | --- | --- |
| Identity | `TSID` | 1 to 3 | `IdentityFile` |
| Log file | `TSLG` | 1 | `LogFile` |
| Record | `TSRC` | 1 to 4 | `LogRecord`, `EditCodec` |
| Segment part | `TSSG` | 1 | `SegmentTrailer` |
| Round | `TSCH` | 1 | `CatchUpRound` |
| Two editions | `TSED`, `TSET` | 1 | `SchemaEditions` |
| Run of keys | `TSKY` | 1 | `KeyRunWriter` |
| Checkpoint | `TSCP` | 1 to 4 | `CheckpointCodec` |

A record or a checkpoint has the first version that can express it; jump 2 needs version 2, jump 3 version 4, and a merge with rounds, or of keys with no output, version 3.
Ancestors and the records of partitions need version 4, whatever the cluster's log format is.
A configuration with log format 3 has version 3 too, so that an earlier release stops there and never reads the parts that follow. The first with log format 5 takes a seq.
A sound stamp, record or segment of an unknown version in a node's own directory stops the node, and nothing is deleted.

## Identity

`stamp(clusterId, diskId, promisedEpoch)`, at offsets 0 and 4096. A change overwrites and syncs one and then the other.
Each has version 2 in a partitioned cluster, and 3 once log format 5 is committed. Those are followed by `stamp(partition << 32 | partitions)`, with the magic `TSGR`.
The first sound one counts. With neither, the node takes its disk id from the log's file names, and notes 2^32 losses, which marks that log as [damaged](../replication.md#damage).

`stamp(diskId, losses, newestLogFile)`, with `TSLN`, is at 64 or 128, which take turns. The greater of those with the present disk id counts. `newestLogFile` is the `N` of the newest
file in which a record has been synced. The disk id that a node reports is the stored one plus `losses`. The byte at 192 is written to see whether the disk hangs.

`stamp(clusterId, epoch)`, with `TSPF`, is at 384 and 4608 once a partition's node has promised to take no rounds from earlier primaries.
`stamp(epoch, revision)`, with `TSRV`, at 1536 and 5120, names the last roster that a primary has proposed.
`stamp(diskId, epoch, position, losses, synced)`, with `TSCM`, at 8192, names a member's last commit. `stamp(diskId, epoch, position)`, with `TSCL`, at 8256, names the last record that its leader may commit.

`stamp(diskId, losses, newestLogFile)`, with `TSFB`, is at 256 until a copy has replaced the log, or the forced recovery for which it was replaced has succeeded. It names the earlier log, whose files stay, as `displaced-NAME` if the copy needs the name.
A node that starts with it goes back to that log, unless an earlier release has deleted the files.

`stamp(clusterId)`, with `TSAN`, is at 320 once the log has been brought from another cluster. It names that ancestor until a committed record does.

## Log

    file   = stamp(synced) frame... zeros              32 MiB, or one larger record
    frame  = length:i32 check:i32 record               the check depends on its place, XOR `TSCM` if it came committed
    record = version:i8 epoch position previousEpoch knownCommitted edit part... crc32c:i32 magic:i32

    COMMIT  = 1 firstSeq lastSeq servedMillis segments:part... keys:part? (partId positions)... (partId patches)...
    MERGE   = 2 inputs:partId... output:part? positions patches
    RECLAIM = 3 position seq
    CONFIG  = 4 schema schemaSince nextSchema                                          "" for none
              synonyms synonymsSince                                               JSON, and a seq
              maxLag pinLease maxPinAge maxPinnedBytes nodesPerDisk keepDeletes    times in ns
              wire log segment analysis                                            versions
              pendingSince pendingMaxLag?                                          from log format 4; a seq, or 0 for none
              versionFloor floorSince versionUnit:i8                               from log format 4; 0 is none, then s, ms, us, ns
    EPOCH   = 5 jump:i8                                seq: 0 stays, 1 gains 2^40 (no longer written), 2 becomes 1000 × epoch, 3 forced, but left to a round
    GROUP   = 6 byte...                                the roster as JSON; `nodes` is ignored
    ANCESTORS = 10 clusterId:i64...                    takes a seq; a new one passes on the seqs before this epoch
    MERGE   = 7 inputs:partId... output:part? rounds:part... positions patches
    CONFIG  = 8 as 4                                   the log rose from format 1 straight to 3; see `most` in matching.md
    CONFIG  = 14 keys:part CONFIG                      from format 4: the change had an idempotency key
    PREPARE = 11 number attempt commit:part segments:part... patchBytes     its segments' bytes come first
    PUBLISH = 12 round appliesPrepared:i8
    ROUND   = 13 round keys:part? trimmedThrough
    ALIGN   = 15 number seq servedMillis (epoch seqBefore openingSeq)... (epoch firstSeq)... (clusterId:i64 lastSeq)... CONFIG     version 5: the first state of a new cluster with partitions

    part      = partId length crc32c:i32 inline:i8     inline parts' bytes follow the edit, in order
    partId    = kind:i8 epoch number                   0 is a segment, 1 a run of keys, 2 versions, 3 late changes, 4 a prepared commit
    round     = number attempt firstSeq lastSeq servedMillis partition... CONFIG?    the partitions that prepared it
    attempt   = epoch number                           the epoch is the primary's
    positions = gap...                                 listings or rows deleted, ascending
    patches   = byte...                                a set of patches; see segment.md

From log format 2 on, one segment of a `COMMIT` may be a file that was copied ahead, as for a large [`patch_where`](../conditional-writes.md#cost). Segments are
added first, so the positions and patches may name that one too, and a part may be named more than once.

A record is the same bytes on every node. Stamp and frames are the node's own.

A record is never changed. A file supersedes all records from its `FIRST` on in files of lower `N`, so dropping a
tail is the creation of an empty file. After a restart, appends go to a new file.

`synced` is the position up to which the log was durable. It is rewritten after every sync.

### Partitions

With several partitions, each group has its own log. The primary's has a `ROUND` for each round of writes, and no listings. It keeps the rounds
after `trimmedThrough` for the partitions that lack them.

A partition's log has a `PUBLISH` for every round, in order. If the partition has lines in the round, a `PREPARE` comes first. That holds an encoded
`COMMIT` as a part, and applies nothing until the `PUBLISH` of the same attempt. Only a later attempt or the round's `PUBLISH` ends it, and no `MERGE` or `COMMIT`
may come between. Seqs, their epochs, served time and changes of the configuration all come from the rounds.

## Parts

    segment part = (segment | editions) deleted:i32... patches stamp(listings, deletes, length of patches, crc32c of both)
    editions     = segment segment stamp(length of the first, fingerprint of the second's schema[, retyped fields])

`deleted` and `patches` are the changes committed while a merge was writing the segment. They have no length in front.
[Later ones](#late-changes) are in rounds and in the `MERGE` record. While the schema is being changed a part has two editions: the same listings at the same
positions, for the schema in force and for the next. If any field has another type in the second, the stamp is `TSET`, and its third number has bit
`ordinal % 64` set for each. No patch of such a part changes those fields.

A part of versions is a segment part with one edition, no terms and no patches. It has a row for each id, where a segment has a
listing. A row's rank is -1 if the listing exists. Otherwise it is `keptFrom` plus the last seq before its delete's record; before 0.5.0 it was a served time. Its stored bytes are:

    versions = whole origin field...                   zigzag; -1 if no put or delete had a version, -2 if none has come
    field    = tag:i8 name above value:byte... origin  only fields that a later patch has set
    origin   = nothing | 254 Origin                    from log format 5; see that class

The fields have no count in front. `tag` is the field's ordinal, or 255 for one outside the schema, and only then is there a `name`.
`above` is the field's version less `whole`, or less 0 if that is negative. `value` is JSON while the listing is deleted, and otherwise empty.
The row of an absent listing counts for nothing once all its versions are below the floor, or its rank is below `keptFrom`. A `COMMIT` that takes no seq removes it later.

    run of keys = entry... filter list... stamp(entries, oldestMillis, newestMillis)
    entry       = key:i64,i64 digest:i64 seq:i64 list:i32 check:i32
    filter      = word:i64...                          a Bloom filter, one word for four keys
    list        = length:i32 crc32c:i32 string...

Entries are in the order of `key`, the first 128 bits of the SHA-256 of the `Idempotency-Key`. `digest` is the first 64
bits of the body's. `list` is the offset of the answer's ids among the lists, or -1. A list has the `missing` ids and then, if the
batch had a version, an empty string and the `stale` ones. If it had a filter, two empty strings and the `matched` counts in decimal follow. If it skipped invalid lines, four empty strings, their count, and the number, code and detail of each come first. Entries, words, lists and a list's strings have no count in front.

From log format 3 on, an entry whose `seq` is -1 is a refusal. Its list has the code, such as `PRECONDITION_FAILED`, and the detail. A `COMMIT` of nothing but
refusals takes no seq: its `lastSeq` is one less than its `firstSeq`.

Times are *served time*, which `COMMIT` carries and which advances only while a primary can commit. A run goes with the
first commit 11 minutes after its newest key. Runs are merged only in their first 4 minutes, so a key lasts 11 minutes
at least, and under steady writes 15 at most.

## Late changes

Deletes and patches go on reaching a merge's inputs while its output is copied ahead. Its record carries at most 8 MiB of them, as measured in the
journals. If more than 4 MiB have gathered when the copy ends, they go into a *round*: a file that is copied ahead in turn, while the next gathers.

    round = piece... stamp(the output's number, how many rounds come before it)
    piece = byte...                                    zlib of: positions patches

The pieces have no count in front. Each has about 256 KiB of positions and of patches, and a node holds one at a time. It applies a round off its loop as
soon as it has it. The record names all of them, and they apply in order, before its own changes. A round that a start finds, and that no record names
yet, is checked by the zlib checksums of its pieces, and discarded if one fails.

| if | then |
| --- | --- |
| A replica is slow | A round waits for it for 80% of the time that the file before it took, unless it lacks the file before that too. |
| Two rounds are over 90% of the one before | The standbys' link is too slow. Writes beyond half of the pace of the copy get `overloaded` until the merge is logged. |
| The cluster's log format is below 3 | There are no rounds. The record carries up to 64 MiB, and a merge with more is begun again. |

## Checkpoint

    file    = logId seq turnoverBytes servedMillis RECLAIM CONFIG keptFrom has:i8 GROUP ancestor... term...
              rounds prepared keysLostAtMillis
              segments:(placed positions patches)... keys:placed... stamp(crc32c of all before it)
    keptFrom = the served time before which deletes were forgotten; present from log format 3 on, and fixed from 4 on
    has     = 1 if there is a GROUP, plus 2 for ancestors, 4 for rounds, 8 for prepared and 16 for keysLostAtMillis
    rounds  = last (epoch firstSeq)... round...        the primaries that logged rounds, and the rounds that are kept
    prepared = PREPARE, and a placed for each of its parts
    ancestor = clusterId:i64 lastSeq
    logId   = epoch position
    term    = logId seqBefore jump:i8                  one for each epoch
    placed  = part logFile:string offset               "" and 0 for a file of its own

`segments` are those of versions, and then those of listings. A checkpoint is of the oldest snapshot that the node keeps, so a restart loses none. Its `patches` are the newest values
of that snapshot's live listings. An image has the same format, with every part in a file of its own. Only a checkpoint lets files go, and one is written:

- once it would free 64 MiB and sixteen times its own size, or its own size and half of what snapshots leave of the limit on pinned bytes (from a sixteenth to a quarter of it);
- once it would free journals of 64 MiB and half its own size;
- at once when the disk is full, or the store nears its share of the open files;
- otherwise 2 s after the last, plus 1 s for each MB of its size.

## Recovery

1. Take the newest checkpoint that is whole, and open the parts that it names.
2. Follow the chain of sound records after it, write those after `synced` again, and sync them. Linux keeps the pages of a failed sync in its cache, and later syncs skip them. So `identity`, and the last 16 MiB of the checkpoint and of any file that nothing names, are written again too. Earlier records in the same file are passed over unread.
3. Apply them up to the greatest `knownCommitted` or `TSCM`. The rest stay until a primary commits or drops them.
4. In the background, read the parts that nothing names, and keep them for a while in case a record or an image does.

| found | means | the node |
| --- | --- | --- |
| The chain ends at or after `synced` | A clean end, or a torn tail | Goes on, with the same disk id |
| A record before `synced` fails its checksum, or a named part is missing, cut short or cannot be opened | Damage | Keeps its files and its disk id, [fetches that piece](../replication.md#damage), and recovers again |
| Only a frame or trailer is damaged | Damage | Writes it again |
| Synced records have lost their frames or trailers, and a sound one follows in the file | Damage | Asks a peer for their lengths and checksums, writes the frames, and fetches the records |
| The newest log file is lost, or synced records with the rest of that file | Damage that no peer has the bytes for | Keeps the records before them, and counts a loss, which changes its disk id |
| The identity or the checkpoint is lost, or a log file that it rests on, or synced records before a later file | Damage that no peer has the bytes for | Keeps its files until it has copied another log, under a new disk id |
| A wrong checksum or an unreadable sector later, in a read, a merge or the scrub | Damage | Fetches that piece, and writes the bytes that differ in place |

Start-up does not read the large parts. The scrub reads everything at up to 16 MiB/s, with 5 s between passes. 

## A full disk

Only a merge frees the room of a deleted or replaced listing, and it needs room for its output first. So a node keeps *headroom*: the
size of its largest part with its patches, or of one log file's parts, 4 MiB, and what the ballast will lack for the patches since the last checkpoint. Files that will go by themselves, such as those of old snapshots, count towards it. A node that has less is
*short of disk*, and says so in its log, its status and its metrics. So is one that cannot create a file.
A primary uses no more of its disk than its roomiest commit set has, so all this holds too if they fill first.
That counts their log files, which end at other records than its own, and so may keep more for the same small parts.

| when the disk is short | |
| --- | --- |
| Writes | A primary takes only batches of deletes. Others get `unavailable`. With 2 MiB less still, so do deletes that free less than their versions and keys take. |
| Merges | Segments over 2% deleted are rewritten, and small parts leave old log files. So too for 10 s after any batch finds no room. |
| What expires | Keys go after their usual time, and versions of absent listings [below the floor](../versions.md#room-on-the-disk), both by a `COMMIT` with no batch. |
| Old snapshots | The [default limit](../commands.md#init) on pinned bytes leaves out the headroom, so they have already gone. |

A merge of several parts takes at most half of the free space; a rewrite of one may take all but 4 MiB, or nearly all when the disk is short and no other room is about to come back. Control records and checkpoints spend the
ballast, which is 4 MiB plus twice the last checkpoint and the patches since. It grows before those are logged, and gives back what it no longer needs only when room is wanted. No data is written, not even a delete, until there is room to refill it to 4 MiB, or to the next checkpoint's size if that is more. That
happens only if something else takes the headroom.

The size of a rewrite for a new schema, or of a batch that is indexed ahead, is only estimated. Together they may pass their estimates by half of the room that is left for merges, and are then stopped.
The batch gets `unavailable`, and the rewrite waits for the room that it has proved to need.

Puts and patches get `unavailable` unless their record leaves 1 MiB, that ballast, and room to move its parts or any log file's. So do deletes whose record exceeds the free space.
Patches that are made in place need three times their size.

A quota (`EDQUOT`) counts as a full disk. Free space does not show it, so a node learns it by meeting it
after each start, and then lends 3 MiB of its ballast to deletes and merges. A larger part is rewritten only once enough has been deleted.
While the quota keeps the node short, or keeps a write out, it tries every 30 s whether the quota has been raised.

| under a quota that a node has met | |
| --- | --- |
| A record that found no room | Its blocks are given back. |
| A batch of puts or patches | Must leave 2 MiB. If it fits no standby, a takeover drops it after 15 s. |
| A file to copy | Is not begun unless it fits. |

On any disk, a primary gives up the files that it is copying ahead if they fit no standby for 10 s.

A replica that cannot append drops the older half of its snapshots, checkpoints, and tries again. It answers `too_stale`
for those. Installing an image needs room for the parts that the node lacks beside all that it has. A node without that room logs an error and keeps
its data: add space, or start it on an empty directory.

## Flushes and merges

| what | rule |
| --- | --- |
| Flush | At most every 20 ms; at once for a lone writer, or when 16,384 lines are queued |
| Merge | A part is merged with those down to a twelfth of its size, up to 32 at a time, once they add up to 8 like it. One that is half as large counts whole. For segments of listings the 8 falls from 256 KiB on, to 4 at 4 MiB and 2.5 from 26 MiB. |
| Size of a merge | At most a quarter of the limit on pinned bytes or an eighth of the index, whichever is more, and at most 6 GiB. A segment of any size may be rewritten alone. |
| Bulk load | While the catalogue grows by 30,000 listings a second, a merge of segments waits for 32 parts, falling likewise to 8 from 64 MiB. |
| With P partitions | Each divides the rates for a bulk load and a heavy stream by P |
| A heavy stream | Past 16 MiB of new segments a second, the 2.5 above and the 20% below rise in proportion, to at most 8 and 30% |
| Shedding deletes | When deleted listings are over 20% of all bytes, the segment with the most is rewritten, together with those down to a twelfth of its size |

## Limits on writes

These stand behind the [limits on requests](../limits.md).

| limit | value | past it |
| --- | --- | --- |
| Queued for a flush | 100,000 lines or 64 MiB | `overloaded` |
| Logged and not committed | 256 records or 256 MiB | `overloaded` |
| Parts beyond the first few of each merge that is due: 8, or 32 from a bulk load until its parts are merged | 64 | `overloaded` |
