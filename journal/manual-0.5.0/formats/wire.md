# The wire format

What nodes send each other, and what they keep in the coordinators.

## Connections

A node opens one TCP connection for each peer and channel that it uses. Messages go only from
the side that opened it, even replies. The accepting side sends a byte every
250 ms, as a sign of life: 1 if it has part of a frame and has read some of that within 2 s; 128 plus its count of frames, modulo 128, if it has read in vain since the last; otherwise 0.

| channel | carries |
| --- | --- |
| `CONTROL` | Heartbeats, acknowledgements, takeover and all other small messages |
| `LOG` | Log records |
| `WRITES` | Clients' batches, on their way to the primary |
| `BULK` | Pieces of files |
| `PINGS` | Large pings |

Records and pieces of files for a [far zone](../replication.md#far-zones) take turns on four connections of their channel. Records do so only if the child asked
for `anyOrder`. It then waits 0.5 s for an append that has been overtaken, or up to 4 s while others keep the link busy.

A message arrives at most once. Nothing is sent again: what waits on a connection is lost with it.

| event | what happens |
| --- | --- |
| A connection is refused or reset, or the peer closes it | The protocol gets a hint that the peer's process has ended. The next message connects again, within 50 ms. |
| A message reaches a node that it is not for | That node ignores it, and sends the byte 2. The sender closes the connection and looks the name up again. |
| No connection in 1 s, or no sign of life or delivery for 1 s | The link counts as failed. After 2 s the connection ends. |
| Nothing is sent for 5 s | The sender closes it. |
| 64 MiB already wait to be sent on it | New messages are dropped. One message may be larger than that. |
| 8 MiB from it wait for the receiver's loop | The receiver stops reading it, and still shows signs of life. |
| A frame is damaged or foreign | The receiver logs it and closes that connection. |

## Frames

Integers are big-endian.

| offset | bytes | holds |
| --- | --- | --- |
| 0 | 3 | `TSW` |
| 3 | 1 | The version of the frame, 1 in every wire format |
| 4 | 4 | The body's length, at most 259 MiB |
| 8 | 4 | CRC32C of the body |
| 12 | 4 | CRC32C of bytes 0 to 11, so that a damaged length is never believed |
| 16 | | The body |

The body is one CBOR value:

| Java | CBOR |
| --- | --- |
| a record | A map from its components' names. Unknown names are ignored. A component may be null or absent only if it is `@Nullable`. |
| a member of a sealed interface | A map whose one key is the member's simple name |
| an enum constant | Its name |
| `byte[]`, `List`, `Duration` | A byte string, an array, an ISO 8601 string |

A type or component that is renamed after a release keeps its old name in frames, with Jackson's `@JsonTypeName` or `@JsonProperty`.
A test on the releases' own frames, in `fixtures/`, fails if that is forgotten.
This page uses the names in frames.

| in frames | in Java |
| --- | --- |
| `Ask` | `AskNodeReport` |
| `AskListing` | `AskFileList` |
| `Count` | `AskStatus` |
| `Counted` | `StatusReply` |
| `Imaged` | `ImageReply` |
| `Listing` | `FileList` |
| `Opinion` | `NodeReport` |
| `Pulse` | `ProbeReply` |
| `Succeed` | `TakeOver` |
| `byRecipe` | `AskChunk.byDelta` |
| `claimant` | `Roster.candidate` |
| `recipe` | `Chunk.delta` |
| `standing` | `ProbeReply.parentStatus` |
| `vouch` | `ProbeReply.proof` |

Between nodes the value is an envelope, shown here as JSON:

```json
{"clusterId": 7,
 "from": {"name": "a", "incarnation": 91, "diskId": 55, "peer": "h4:7401", "http": "h4:7400", "zone": ""},
 "to": {"name": "b", "peer": "h5:7401", "group": {"partition": 0, "partitions": 1}},
 "epoch": {"value": 3},
 "message": {"Ask": {"id": 12}},
 "wire": 3}
```

Releases before 0.4.0 leave out `wire`, and all their messages are dropped.

A node takes an envelope only if the cluster and all of `to` are its own. 0.4.0 leaves `to` out.

In a partitioned cluster every member has a `place`, such as `{"partition": 2, "partitions": 16}`, where -1 is the primary's group, and `epoch` is that group's.
Between groups only the messages of `Message.crossesGroups` count, and the envelope names the sender's `leader`. Within a partition, that of a `Pulse` names the primary.

## Asks

Reads across partitions use two more connections to the same port. Each begins with one byte before any TLS: `a` for light asks, and `A` for heavy searches and exports.
Frames have the same header and go both ways. Their bodies are binary, and `AskFrame` lays them out, around the asks and replies of `search.gather`. The first names the node, as `to` does, and any other node closes the connection. An end with nothing to say sends one every 250 ms, and gives up after 2 s without any.

## In the coordinators

Each ZooKeeper node holds one frame.

| path | holds |
| --- | --- |
| `/tessera/record` | The cluster's id, its first schema and limits, and its roster (`ClusterRecord`). From a claim that is forced or in doubt until a group is listed, the roster has `forcedSince`. `leased` says that its primary needs a lease, and `listedAt` names a record that it has synced. From log format 4 on, a group may have three standbys, of which a commit needs two, or none and a `seal`. A restored or newly founded cluster has `origin`: its ancestors, the nodes that may bring their logs, and where the best of those ended. |
| `/tessera/partitions/CLUSTER-N` | Partition N's record. Every record of a partitioned cluster has a `place`, and `partitioned:` before its frame, so that no earlier release reads it. |
| `/tessera/committed-CLUSTER` | A recent commit (`LogId`). |
| `/tessera/placements` | With partitions, each node's name, zone and group (`Placements`). |
| `/tessera/nodes/NAME@INCARNATION` | A running node's addresses, zone and `locks` (`Member`). It is ephemeral, with a 15 s session, and never changes. |
| `/tessera/known/NAME` | The same, for every node that has not been removed. The node rewrites it every 5 s, or every 0.1 s for each node if that is longer. |

## Messages

`tessera.cluster.env.Message` defines each one. A node stores any newer epoch
before it reads the message. Those marked * count only between two nodes of one epoch; an older sender gets `Outdated`.

| message | reply | purpose |
| --- | --- | --- |
| `Probe` | `Pulse`* | Every 100 ms from child to parent, with the subtree's oldest pin, the snapshots that it has `read` (up to 256), whether a neighbour has fallen silent (`silence`), and the merge outputs it holds. A child of the primary adds what its store could take of its disk (`diskBytes`), and what its log files take (`logBytes`). Back come `pins` (the position before which states are closing, and what any node has just read), a token with its age, the roster, the path from the primary, outputs to copy ahead (until their record is committed), and from format 2 on the sender's condition, its number of children and the far zones. A node of a far zone also says whether a record of 2 MiB or more is crossing to it, and its children there then stay with it. An earlier release ignores `read`, `silence` and `pins`, and passes none on. |
| `Confirm`* | `Confirmed`* | Every 50 ms from the primary to its standbys. The replies of a commit set show that nobody had taken over when it was sent. |
| `AskLatest` | `Latest`* | Up the tree, for `fresh` reads: a token that covers every write acknowledged so far. A backup or a read of the configuration also waits for `committed`, the end of the primary's committed log. |
| `AskVouch` | `Vouch` | Every 50 ms from a builder to the primary. The oldest seqs that its group leases go up. The horizon for reclaiming comes down, with the vouch that a `Pulse` passes on as `primarysProof`. |
| `Follow`*, `Leave`* | `Append`*, `Decline`* | A child subscribes after its last committed record. It subscribes again after any gap. It is declined if a takeover in doubt has passed over its `lastWrite`. |
| `Append`* | `Ack`* | Log records, or [a piece of one](#records-in-pieces), and the commit point. At most 8 MiB are unacknowledged. |
| `AskChunk` | `Chunk` | 512 KiB of a file, with up to eight requests open; [by a delta](#deltas) if `byRecipe` is true and the sender has one. For a repair, also of a small part or of a record, which is named `record-POSITION` with its length and checksum. `records-FIRST-LAST-EPOCH` asks for `length:i32 crc32c:i32` of each of those records, if the last is of that epoch. |
| `AskListing`, `AskImage` | `Listing`*, `Imaged`* | The large files, then the whole, of the snapshot `percentBack` from the newest (absent) to the oldest (100). `replayBytes` is all that came since. Failing that, a `Decline` with the question's id. |
| `AskBackup`, `EndBackup` | `BackupBytes` | A client's read of a backup, or its end, passed on to the node that holds it. The answer has the bytes, their digest or a refusal. |
| `Ask` | `Opinion` | What a node knows, with its formats, condition and `meanWaitMillis`, for takeovers, repairs and `/v1/cluster`. The primary times it. `beforeOpening` is the end of the log, less records that only open a forced epoch. `proposedRevision` names its last proposed roster. `underQuota` lets a primary that cannot commit choose a standby that is short of disk. `unloggedAncestor` is the cluster that the node has come from, until its log names that. `unheard` names the nodes that it cannot reach. `unusableLog` says how far a damaged log goes; once that is set aside, this report also answers a `Fence`. |
| `AskLeader`, `AskMembers` | `LeaderReply`, `Members` | The primary and the builders keep track of each other. A node that cannot read the registry asks another for it. |
| `AskAgreement` | `Agreement` | Whether the sender's group may go on from its log. A partition's node answers with its last round's number, epoch and seq. |
| `AskStanding`, `Align` | `Standing` | A new cluster's primary learns each builder's rounds, and gives it the first state. |
| `AskSurvey`, `AskHandOver`, `AskRemoval` | `GroupAnswer` | An operator's request, passed to the group that it is about. |
| `Fence`* | `Fenced`* | A candidate ends the old epoch, and learns where the node's synced log ends. |
| `Invite`* | | The primary calls a node to be its direct child. A forced one repeats it to damaged nodes, and to those that copy its log, until it has a group. |
| `HandOver`*, `Succeed`* | | A planned change of primary. |
| `Leaving` | | The sender is about to stop, and would rather be neither primary nor standby. |
| `Ping`, `Via` | `Pong` | From format 4 on: a try of a failed link, and an envelope to pass on round it. |
| `Relay` | As for the next | One of the next three, for a parent to pass on. |
| `Forward`, `Reconfigure`, `Settle` | `Forwarded`, `Bounced`, `Working` | A client's batch, an operator's change of the configuration, or a key to settle. `Bounced` means that it was not taken, and may be sent again. `Working` comes when a batch with a filter is queued and then every 3 s, and renews the sender's 10 s of patience. For up to 20 minutes, each sign of life of 1 on this channel gives 250 ms of that patience back, until a later batch has crossed. |

## Records in pieces

A child that sets `inPieces` in its `Follow` gets any record of over 64 KiB as appends with a `piece`: the record's id and length, an offset, and 64 KiB.
An empty piece is a heartbeat. Each piece counts as progress for every wait, so a record may take any time on a link that carries 64 KiB in 2 s.
The stream's window starts at 256 KiB, and grows by what is acknowledged.

The `Ack` gives in `nextBytes` how much the child has of the record after `matched`, and the parent goes on from there. A child keeps
those bytes for a minute, so a new stream, from any parent or in a later epoch, does not start the record again. If its log has the record already, it
acknowledges all of it at the first piece.

A child always sets `inPieces`, without which a parent of 0.3.0 sends records whole.

## Deltas

A delta says which ranges of that one chunk are in the merge's inputs, and
the chunk's `bytes` are then the rest, its *literals*. `sources` names the inputs, each with its length and checksum. `steps` are varints:

    steps    = (head literals? skip? length)*
    head     = source * 4 + has literals * 2 + has skip
    literals = how many come before the range
    skip     = from the end of this chunk's last range of that source, or else from the source's start

The literals that are left after the last step end the chunk. A listing that no patch has changed is one range, of about 3 bytes. A patched one is a range for each
run of unchanged bytes.

Deltas are never stored. A node keeps those that it has made or followed for a minute after their last use, in at most 1/32 of its heap, and sends any other chunk whole.
