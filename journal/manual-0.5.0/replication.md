# Replication and faults

## The promises

1. **Saved.** An acknowledged write is on the disks of the primary and of one standby, or of two if there are three, and likewise in each partition. It outlives a
   takeover.
2. **One prefix.** Every read reflects exactly one prefix of the committed writes: no duplicate, no gap,
   no deleted listing, no half of a merge. Every acknowledged write is committed, and one whose client got `outcome_unknown` or no answer may be.
3. **Your write or a refusal.** A read that carries a token sees that write, or gets `too_stale`, or `lagging` or `overloaded` as any read may. All three are retryable.
4. **Never altered.** A read whose snapshot is reclaimed gets `snapshot_expired`, never other data.
5. **Bounded lag.** A node that cannot show that it is within `--max-lag` answers `lagging`. The default is 5 s, though a write is [usually searchable](../runs/performance-0.2.0.md#ten-minutes-of-writes) everywhere within a second.

A fault [that is survived](#what-is-survived-without-an-operator) may cost time, but never one of these. Writes can be lost only by [a forced recovery](#when-the-cluster-waits), a restore, or
[the faults that are not survived](#what-is-not-survived). The token of such a write gets `write_lost`. [Verification](verification.md) says how the promises are checked.

## Roles

| role | does |
| --- | --- |
| primary | Orders, indexes and merges all writes. |
| standby | Syncs each record before it is committed. There are up to three. A commit needs two of three, or one of fewer, so one that is paused or dead delays nothing. |
| replica | Gets committed records, from the primary or through another replica. |

All three serve reads and accept writes. The primary and its standbys are the **group**, and the primary with just enough standbys to commit is a **commit set**.
The primary replaces a standby that is silent or behind for 2.5 s, or drops it if there is no other node. It takes a third standby only while two are near and have room.
It spreads the standbys over zones (`--zone`), so that no commit set lies within its own.

The other nodes form a tree with four children to a parent; a node whose parent is silent or slow for
0.6 s moves to another. `GET /v1/cluster` shows each node's parent.

A node that is cold, behind or busy gets children only if no fitter node has room. One that is stopping or has [left the rotation](#leaving-the-rotation)
loses those that it has. When a parent has more than four, the surplus move on within a second or two. A node that has twice left a sound parent within a minute blames its own link, and stays 4 s, then up to 32 s,
with the next that is sound and answers.

If another of the primary's children is keeping up, a slow standby costs writes nothing: it falls behind, and that child replaces it.
Otherwise a standby that works steadily, at 60% of the other's pace or more, is not left behind. When it trails the log by 0.5 s, writes
get `overloaded` until it has caught up, for at most 40% of the time. Merges wait longer for its copies too, and writes get `overloaded` once those pile up. A standby that is paused, stuck or slower than that costs writes nothing, and a plain replica never sheds a write.

The coordinators (ZooKeeper) hold the list of nodes and the names of the group. While they are all down,
reads and writes go on, but nothing can take over, no standby can be replaced and no new node can join.

The primary commits and vouches only under a **lease** of 30 s. Otherwise one behind a cut would go on acknowledging writes after a [forced recovery](#when-the-cluster-waits), and all would be lost.
The coordinators renew it, or all the standbys together. Without either, writes stop after 30 s and reads `--max-lag` later, until either is back.
One standby may restart meanwhile, within the lease and without a reboot or a new container.

## How merges reach the replicas

A merge's output is copied down the tree before its record is logged, at up to 256 MiB/s. Its stored listings and ids are not sent again: each node copies them
from the merge's inputs, by a [delta](formats/wire.md#deltas), and checks the whole file's checksum. A node that lacks an input, or whose result fails
that check, fetches the file whole. So does every node while the cluster's wire format is 1.
When files queue on the primary's link, it sends each to one standby, which passes it to the primary's other children.

Until the record is logged every node searches the inputs, so the wait for slow replicas is bounded:

| the record waits for | for at most |
| --- | --- |
| A commit set, which must keep up with the log if any does | As long as it takes |
| Every serving replica | Four times as long again |
| Every serving replica, for the largest file that is on its way | Its time at 8 MiB/s |
| Every serving replica, for any other file of 16 MiB or more | Its time at 16 MiB/s |
| For a file under 16 MiB, a replica that in the last 5 s took over 50 ms, plus 16 ms a MiB, for a file | No time |

Patches and deletes that reach the inputs meanwhile follow the output as further files, in [rounds](formats/store.md#late-changes), so the record stays small.

A replica that meets the record without the file stops replaying until it has fetched it, and refuses reads if that takes longer than `--max-lag`.

A replica that has trailed its parent by 0.5 s for about 2 s, without gaining, takes another parent. It keeps away from that link for 2 minutes, and twice as long
each time that it proves slow again, up to an hour. It goes back sooner only if it has no other parent, or its new one is no better.
The time that one large record takes does not count, if at its pace it will be whole within 30 s. Such a record travels [in pieces](formats/wire.md#records-in-pieces).

## Leaving the rotation

`/health/ready` turns to 503, and `ready` in `GET /v1/cluster` to false, while a node can answer only slowly or staly. It still answers what it is sent.

| `trouble` | when |
| --- | --- |
| is warming | It has started, and has not yet loaded its segments and rehearsed searches until they get no faster, which takes up to 20 s. It sends those to a private loopback port. |
| is catching up | It has just begun to serve, and is still over 0.5 s behind. |
| hears no other node | That has lasted for two thirds of `--max-lag`. |
| is falling behind | It is over 1 s behind, plus 0.1 s for each level of the tree above it. |
| has a full link | Its parent's answers, and those of all the others that it asks, take 100 ms longer than usual. |
| is short of CPU | Its timers have been overdue for half of the last second or so. |
| is shedding reads | It has refused a tenth of its recent reads as `overloaded`. With partitions, only those of its own partition count. |
| has reads that hang, as on a failed disk | A thread is still in a search or a get 3 s after that has timed out or lost its client. |

For the last five a node leaves only if two thirds of up to eight others that it asks are fit: warm, in the rotation, and below half of each of those limits.
So nodes that are equally busy all stay, as they do during a takeover. A node comes back when fewer than half of the others are fit, or after 2 s below
half of the limits. That time doubles, up to 16 s, each time that it has to leave again within 30 s.

## Far zones

The primary times round trips to each zone (`--zone`). One that is 20 ms further than the nearest is far, within about 15 s, and the primary logs that.

- The log crosses once, to one node of that zone, which relays it to the rest. If that node is lost the next stands in.
- No near node takes the log from a far one.
- A far node is a standby only for want of near ones, and no commit waits for it while a near standby keeps up. Writes and merges then do not wait for it to catch up. So with near
  standbys, a far zone is no protection against the loss of all the near ones: its nodes may lack the last writes, and going on takes a [forced recovery](#when-the-cluster-waits).
- The log and the files each cross on four connections, at up to 120 MB/s at 70 ms.
- A far node leads only while no near one can, unless a handover names it or a recovery is forced.

## What is survived without an operator

| nodes | can be lost at once |
| --- | --- |
| Four or more | Any two. Also a whole zone, if two near nodes lie outside it. |
| Three | Any one |
| Two | Either, but only reads go on |

`can_lose_nodes` and `can_lose_zone` in `GET /v1/cluster` say what holds right now; with partitions, the weakest group decides. Neither counts the coordinators, which must survive
the same fault: put them in three zones, and run five if two of their machines may go.

| fault | what happens |
| --- | --- |
| The primary is killed | After 0.3 s of silence and a closed connection, a standby takes over. |
| The primary is paused or cut off | The same, after 1.5 s of silence. The old primary cannot commit, and stops serving within `--max-lag`. |
| Two members, or a zone, are lost | Writes are back within 3 s, after a takeover or once the lost standbys are dropped. That needs the coordinators, and [takes longer](../faults-across-rows.md) on machines that have no core to spare. |
| The primary's disk hangs or is slow | It hands over after a sync of 5 s, or after 10 s or more of slow ones if two standbys are four times as quick. |
| A leader loses large packets, as with a wrong MTU | Within about 15 s a standby with room takes over, without the records that it cannot get. |
| A node hangs or is cut off while it takes over | It stops holding the others back after the same times. |
| A standby's disk hangs | It leaves the group, and stays out until the sync returns. Its `trouble` says so. |
| Disks or coordinators are slow | A claim waits 4 s for answers, and twice as long after each that failed, up to 30 s. A call to the coordinators waits twice as long as the last took, from 1 s to 30 s. |
| A standby or replica is lost | Writes do not wait. Its children move, and its pins lapse after the lease. |
| One link fails, even one way or only for large packets | After about 3 s the log, writes and rounds go through another node, and `trouble` names the link. Earlier writes may get `outcome_unknown`. |
| A node restarts | It is a replica, and serves nothing until it has caught up. |
| A node comes back after the log it needs is reclaimed, or with an empty or old disk | It copies a peer's oldest snapshot, then follows the log. If the two do not fit, or the limits keep reclaiming it, it begins later. |
| Every node loses power | A takeover follows once the whole group is back. |
| A file is damaged | Its checksum fails on first use, in a merge or in the background scrub. The node stands aside, [fetches just that file](#damage), and goes on with the log that it had. |
| The primary's disk is full | It [takes only deletes](formats/store.md#a-full-disk), and merges to free their room. Other writes get `unavailable`. Reads go on. If two standbys have had room for 20 s, it hands over. |
| A standby's disk is full | After 10 s a node with room replaces it, if there is one, and at once if this primary has never seen it with room. Until then the primary keeps to the room of the others. |
| All standbys first meet a quota | Writes may stop for about 20 s, until one of them takes over and drops the batches that fit none. Those get `outcome_unknown`. |
| A replica's disk is full | It drops its own older snapshots; if that is not enough it falls behind, stops serving, and catches up when there is room. |
| One coordinator is lost | The other two carry on. One whose disk is full exits, and must be started again; one whose files are damaged exits, and must be started on an empty directory. |
| A clock jumps | Nothing depends on clocks agreeing. A forward jump counts as lag until the next heartbeat. A primary takes one of 3 s or more for a silence, and [reads the record](#roles) first. A node exits after 140 jumps of a year or more. |

A primary that has no standby takes no writes, and serves reads for as long as it reaches the coordinators. If the primary of two nodes is lost, the other takes over **sealed**, and does
the same. Writes resume when a second node has caught up. If the sealed node's disk is lost before that, the cluster [waits](#when-the-cluster-waits).

During a takeover a node holds a write for up to 1 s before it answers `unavailable`. A write that was
already on its way gets `outcome_unknown`: repeat it with the same `Idempotency-Key`.

## When the cluster waits

Every committed write is on some commit set. So a new primary must hear from each commit set: from one member that has run without a break, or from all, of which one has its disk.
Once a second the primary tells the coordinators its last commit. If all have restarted, and its disk lacks that or a disk is lost, seq jumps as in a forced recovery.

So the cluster waits when a whole commit set is gone or has lost its disks, or when all that is left of one has just restarted, as after a power cut from which a member does not return. `can_fail_over` in `GET /v1/cluster` says
whether the primary could be lost right now: the other nodes are evidence, two of them serve, and one reaches the coordinators and the standbys. While the cluster waits, `waiting_for` names the nodes:

    $ bin/tessera status --to HOST:PORT
    ...
    Epoch 3: no primary, cannot fail over, waiting for node-1, node-2

1. **Bring those nodes back**, with their data. The cluster resumes by itself.
2. **If they are gone for good**, you need two running nodes. One must be the primary or a standby, with its data, at its old peer address, and on its [old machine](#another-machine). The other may be new and
   empty. If no member of the group is left, go on as a [new cluster](#a-new-cluster). Otherwise run

       bin/tessera recover --to HOST:PORT --accept-data-loss

   The best log among the nodes that run wins, however slowly its node answers. Writes that only the lost nodes had are given up: seq jumps past
   every seq that was ever issued, and a token, cursor or `at` that names one of them gets `write_lost`. A node that
   comes back holding such writes drops its log and copies the new history.

The command first asks every node that has not been removed. A silent node may be paused or cut off, and hold the best log. So unless it has left the registry and its
peer address refuses connections, the command waits 20 s for it and is then refused, with its name. Bring it back, stop it, or add `--give-up NAME`.

The member that answers stops renewing the old primary's lease, and must run for 33 s more, unless that primary answers. So two primaries never work at once.
A commit set takes a cut for a lost standby, so it acknowledges writes for 30 s, and those are given up. A firewall that refuses connections makes it look stopped, so check that it is.

A primary from before 0.4.0 holds no lease, so it must answer, or every standby.

Nothing is begun if the client has left by then, and nothing is given up until the new primary has a standby. If a node returns with a better log before that, or no second node answers
for 30 s, the command fails. Every node then has the log that it had, so one that must replace its log needs room for both.

A forced recovery adds 10^10 to the epoch, and seq goes on from a thousand times that.

### A lost record

After [`init --cluster-id`](commands.md#coordinator) the coordinators do not know the group, and nobody can take over. The same holds once a node finds that their record
is older than what it knows, as when they were restored from a backup. The nodes write the record again, and no write is lost, in two cases:

- The primary is still at work under its lease.
- Every member of the newest group that they know answers, and if it is sealed of the one before, with its data, machine and peer address, and none knows of an unfinished takeover or change of standbys. They must have had a primary of 0.4.0 or later.

So start the nodes, or run the command, that `waiting_for` names. If a node is gone for good, go on as a [new cluster](#a-new-cluster).

### Another machine

A rebooted container with a new hardware address looks like a copy. If it has the very directory that it last ran on, give `recover` the `--give-up old-machine-of-NAME` that its refusal names.
One such standby alone also needs your word that the primary's machine is off.

### A new cluster

A group that cannot be fenced, or whose record is lost, may be at work unseen. So go on under another id.

1. If the coordinators' data is lost, first make a new ensemble and run [`init --cluster-id`](commands.md#coordinator) with the old id.
2. Start every node that has data, and at least two nodes in all. Name them to any node:

       bin/tessera recover --to HOST:PORT --accept-data-loss --new-cluster --nodes a,b,c

   Without `--nodes` it lists the nodes that answer, and changes nothing. The named nodes join with their data, and go on from the best of their logs.
   It is refused if another node that answers has a better one, unless `--give-up` names that node.
3. Reconnect the applications. Tokens, cursors, `at` and keys behave as [after a restore](backup.md#restoring).
4. Start any other node on an empty directory, or `remove` it.

A node that was not named keeps the old id and its data. So does a named one that has taken further writes of the old cluster before it hears of the new.
Such a node stops serving once it reads the new cluster's record. A group that stays cut off cannot know, so stop it, or keep clients from it.
To get at its writes, give its nodes coordinators of their own, run `init --cluster-id` there with the old id, and `export`. If they wait, they too go on as a new cluster.

| if | then |
| --- | --- |
| The command or a node dies half-way | The command's one effect is to replace the coordinators' record. If that happened, each named node joins when it runs, and the cluster starts by itself. If it still waits, repeat the command. |
| The node with the best log never returns | Repeat the command with the others. |
| The best log is damaged | The refusal names the lost pieces, as for [damage](#damage). Repeat the command with them. |

## Damage

A node that finds damage **stands aside**, and a primary first asks a standby to take over. It serves no reads, acknowledges and relays no records, and does not count as a
witness in a takeover. `trouble` in `GET /v1/cluster` says what it needs. It asks the other nodes for the damaged segment,
run of keys or log record, verifies the copy, and writes the bytes that differ. It is then the node that it was. So any
number of nodes can be damaged at once, while each piece is sound somewhere. Two copies that are damaged in different
places repair each other. A sector that the disk cannot read is damage too: it is written whole, which makes a disk replace it.
A piece that reads well again needs no copy, and a node gives up nothing while its disk cannot read what it has just written.

| if no node has the piece, and | the node |
| --- | --- |
| only its older snapshots or its checkpoint need it | Drops those snapshots and writes a new checkpoint. |
| the others can show that they have every write that it may have | Sets its log aside and copies what it lacks, which needs room for both. It goes back to that log if they need it before the copy is whole. |
| neither | Keeps its log and goes on asking. The cluster [waits](#when-the-cluster-waits). |

Look for such a file in a backup first. Copy it into one node's directory, under the name that it has in the backup. The node checks it, takes it in and removes it, and the others fetch it from there.

Failing that, run `recover`. If a sound node's log is as good, it goes on from that. Otherwise it is refused, and names the node with the best log, each lost piece, its size and what it held. Repeat it there with those names:

    bin/tessera recover --to HOST:PORT --accept-data-loss --give-up segment-1-116

| giving up | costs |
| --- | --- |
| `segment-…` | The listings in it. Their [versions](versions.md) stay, so send them again with newer ones. |
| `changes-…` | The segment whose changes it held. |
| `versions-…` | The versions in it, so a late write of those listings is applied. |
| `keys-…` | The idempotency keys in it, so a repeat of one of those batches is applied again. |
| `record-…`, `records-…` | Those records and all after them. |
| `log` | The missing records and all after them. |
| `checkpoint` | The node's whole log. |
| `identity` | No listing. You vouch that the directory is this cluster's. If no member of the group has its identity, add `--new-cluster`. |
| `catalogue` | Everything. It is asked for only when every running node is empty. |

If the command then fails, or another node with data returns before it has ended, nothing is given up.
A named piece that proves to be sound is kept. What is left is a new history, so every earlier token gets `write_lost`, and the other nodes copy what they lack of it.

No peer has the node's own `identity`, its `checkpoint`, or a file from the middle of its `log`. Put the file back and restart the node, or give that piece up.
A node that has lost only the end of its log keeps the records before it, logs an error, and counts as having lost its disk. A failed sync ends the process, and so does a failed write unless it only lacked room.

## Nodes that do not belong

| a node with | what happens |
| --- | --- |
| Another cluster's directory | It does not join, and logs both ids. |
| The directory of a restore that an earlier release made with other coordinators | It does not join, and logs both epochs. An epoch more than 1,000 ahead is believed only from the coordinators' record or a candidate that has fenced this node, so its messages are ignored too. |
| A copy of a member's directory, and its name | It takes the name in the registry, and the original logs an error. A takeover asks both. If it would rest on restarted nodes, it gives the listed address 15 s to answer or to refuse a connection. |

## Planned work

`bin/tessera handover --to HOST:PORT [--successor NAME]` has the primary finish its writes and pass its role to a
standby. Writes that arrive meanwhile are held, for up to 8 s. If the standby has not claimed the role within 5 s, the primary goes on. Before stopping any member of the group, wait until
`can_fail_over` is true.

### Stopping a node

On SIGTERM or Ctrl-C a node drains, for 25 s at most:

1. `/health/ready` turns to 503, and `GET /v1/cluster` shows it as not serving. It still answers every request.
2. A primary hands over. A standby is replaced, or dropped. If fewer than two other nodes are running, or the coordinators are
   down, no other group can be formed and it goes on at once.
3. After `--drain-delay` it takes no more connections, closes idle ones, and finishes the requests that it has. An export that
   outlasts the 25 s is cut, and can go on from its cursor on another node.

For a [rolling restart](deployment.md#a-rolling-restart), stop one node, start it, wait until `can_fail_over` is true, and go on to the next. That needs two serving
nodes beside the primary. Through the Java client no request fails.

### Rolling out a release

The cluster uses one version of each of four formats: `wire`, `log`, `segment` and `analysis`. `GET /v1/cluster` shows them as
`formats`, and the range that each node `reads`. The primary moves on to a newer version only when every listed node of every group has been able to read it for a
minute, so until the last node is upgraded any of them can go back. A stopped node counts until `tessera remove` is run for it, and the primary logs its name.
The rise to log 5 takes a seq. Before it, searches and writes match as in 0.4.0.

A node that finds the cluster using a format that it cannot read stands aside, keeps its data, and says why in its log and in `trouble`:

    can take no part: the cluster's log format is 4, and this release reads 1 to 3; run a newer release

If it cannot read its own directory it exits with such a line, and deletes nothing. An earlier release cannot restore a backup that was
taken after the formats rose, so take one before the upgrade if you may want to go back.

| | wire | log | segment | analysis |
| --- | --- | --- | --- | --- |
| 0.1.0 | 1 | 1 | 4 | 1 |
| 0.2.0 | 1 and 2 | 1 and 2 | 4 and 5 | 1 and 2 |
| 0.3.0 | 1 and 2 | 1 to 3 | 4 and 5 | 1 to 3 |
| 0.4.0 | 1 to 3 | 1 to 4 | 4 and 5 | 1 to 4 |
| 0.5.0 | 1 to 4 | 1 to 5 | 4 and 5 | 1 to 5 |

A node ignores any peer that is older than 0.4.0, and logs that. Stop all nodes of such a cluster, and start them on this release; they cannot go back.

Nodes of 0.4.0 may be upgraded in any order. Old segments stay readable, and take the new format when they are next merged. The analysis changes answers, so it stays
as it is until you [re-index](schema.md#re-indexing). While both releases run:

- A node of 0.4.0 keeps its own bugs.
- What 0.4.0 cannot replay is refused, with a message that says so, until the formats have risen.

The [upgrade tests](verification.md#tests-on-real-processes) use earlier releases that `bin/unpack-release` builds.

### Changing the configuration

The limits, the schema and the formats are in the log. A change goes to the primary as a write does, and is answered when its record is
committed. Each snapshot keeps the configuration of its own record. A change that alters answers takes a seq, so a token or an `at`
says which side of it a read is on; each node takes up new limits as it replays the record.

A replica that is cut off cannot learn of a lower `--max-lag`. So that change takes a seq and is *pending* until the old limit has passed, counted afresh after a takeover.
Every node that has the record enforces it at once. `GET /v1/config` shows it in `pending_limits`, and in `limits` only when it binds every replica.

## Old snapshots and disk

Every node keeps every snapshot that any node may still be using, which is what lets an export or a page cursor
move to another node. A snapshot is reclaimed
when the first of these [limits](commands.md#init) is reached:

| limit | counted from |
| --- | --- |
| `--pin-lease` | when it was last the newest, or in use on any node that is within `--max-lag` |
| `--max-pin-age` | when it stopped being the newest; a primary that has restarted since leaves out the time without one |
| `--max-pinned-bytes` | segments and log that only older snapshots need, once they take seven eighths of it |

A lease ends in two steps. The primary first tells all nodes that the snapshot is *closing*, and reclaims it a second later, unless it has heard of a use meanwhile.
A new read of a closing snapshot waits up to 2 s for that outcome, and gets `too_stale` if its node has not learnt it by then. So a read that is served renews the lease, however late it came.
A node that misses three heartbeats may serve reads that it never reports, so the snapshots open then are kept for `--max-lag` and one more lease.

A paused or cut-off node holds nothing for longer than that, and no client for longer than the age limit.
Each serving replica also holds itself to the limits on age and bytes, so they bind whichever node is primary.
Under steady writes a node holds about one lease's worth of log and merged-away segments; `pinned_bytes` in
`GET /v1/status` shows how much. What no snapshot needs stays until the next [checkpoint](formats/store.md#checkpoint), and counts in `pinned_bytes` until then.
One is begun in time to keep the limit, but not before it frees its own size. So `pinned_bytes` can pass a low limit by that size, and by what is retired while it is written.

Old snapshots may also take an eighth of a node's heap, up to 512 MiB. Each commit makes one, of about 4 KB with the default schema and
36 KB if its listings have 211 fields. Past that share the node logs a warning and gives up some that it is not reading. Heartbeats tell it what the other nodes read.
First go those that no node has read within the lease, then those that were read only as the newest, and last those of exports and further pages. So these can go on at any node. An `at` or a cursor of a snapshot that was given up
gets `too_stale`, and `snapshot_expired` once the cluster has reclaimed it. Each record since the oldest snapshot takes 200 bytes besides. When those fill half the
share, which takes 335,000 records with a heap of 1 GiB, the oldest snapshots go even if they are being read. Only many small commits reach
these limits; larger batches or a larger heap avoid them.

## What is not survived

- Every member of one commit set comes back with an older copy of its disk or an empty one, before it has left the group. Tokens report the loss as `write_lost`, but
  if nothing shows it, its seqs are issued again. A node that returns with such a write says so in `trouble`. If it saw that committed, it serves nothing until you empty it.
  Otherwise it rejoins, once it has room to keep its data in `doubted-*`. Delete that, or, without partitions, [get at its writes](#a-new-cluster).
  Do not restore a node from a disk image: empty its directory instead.
- `recover` on a clone of a member's machine, with its hardware address or with `--give-up old-machine-of-NAME`, while the original works behind a cut.
- Memory that changes by itself. Use ECC.
- A disk that says it has synced when it has not, or a machine resumed from an earlier image of its memory.
- A coordinator restored from a backup. Empty its directory, and it copies from the others. A node that knows a later record treats it as [lost](#a-lost-record). But if the record
  and every node that answers go back to the same moment, nothing shows that there was a later one.
- A primary whose machine sleeps through a forced recovery, and wakes with neither of its clocks showing that. Its lease then runs on for up to 30 s.
