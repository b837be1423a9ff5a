# The link between a follower and its source

**The problem.** [The design](followers.md) gave the link its own certificate, a record that registers the follower, a message that pins all groups' images, and its own messages for records and files.
A second copy of log shipping, file copying and write forwarding would have been some 1,500 lines, each with the bugs that the first copy has already had. This entry says what was built instead, and why. The options were weighed on paper unless they have numbers.

## A foreign node is a member with another name

Every message between two clusters travels in an `Across`, which names the receiver's cluster. The receiver renames the sender to `CLUSTER/NAME`, which no node can be called, and `LocalNode.send` wraps whatever goes to such a member.
So `Child`, `FileService`, `BlobFetcher`, `WriteForwarder`, `WriteAdmission` and `LateRequestFilter` serve the other cluster as they are: with windows, records in pieces, four connections for a long link, merges' deltas, keys and deadlines.

| option | why not |
| --- | --- |
| A set of foreign members in each node | Both clusters have a `node-1`. The forwarder and the admission compare names to find their own node, and would have taken a foreign one for it. |
| A flag in `Member` | The same comparisons. |
| A request and an answer for each run of records | It is simpler, but has no window, so a record waits for up to one more round trip, and a large one needs its own pieces. |

`MessageRouter.routeAcross` is the only way in. It learns no epoch, roster or member from the envelope, and gives a foreign write only to the admission, which takes it or bounces it. So a request cannot circle.

## The source keeps no record of its followers

`Register` and the `FOLLOWER` record were dropped. They served to refuse a second follower, and to let a restarted source ask its follower whether it was deposed. The first needs no rule: a fence names its heir, and a second follower of an owner that has released simply hears no vouch and stops serving.
The second belongs to forced promotion, which is not built. In return a follower can be thrown away with no step on the source.

`PinImages` was dropped too. The follower's primary takes the newest image of the ordering group, which names a round, and each builder asks its own source group for that round. All groups reclaim by one horizon, so the first pin keeps the round in the others.

**A change to rule 1.** The design pinned only images. But a stream names a merge's file before that has crossed, and the source may merge it away within a lease, which costs a whole new copy. So a live stream pins what it still needs, as a slow export does, under the same limits on age and bytes. A silent one pins nothing after 3 s.

The follower pulls from a standby or a replica, so the source's primary sends nothing more. One refusal is not believed, since a node that was lately copied has a short log. Three in a row are.

## One secrets file

The design had a certificate that allows only the link's messages. But the link carries every write and every change of the configuration, and reads every file. After a promotion the follower *is* the cluster, and must know the same API keys, or its clients could not go on.
So both clusters run with one secrets file, and the link is the peer port's mutual TLS. A cluster with other secrets, or none, fails the handshake.

## One question serves the lag limit and `fresh`

A follower's own primary must go on vouching for its own group, or a cut link would look like a dead primary and cause endless takeovers. Partitions had the same need, so `CommonSeq` already kept a second proof, the cluster's, beside the group's. In a follower that one comes from the source.

The follower's primary asks the source's where its log ends, every 50 ms and whenever a `fresh` read waits. It uses the answer only once it has copied that far. A token alone would not do: a change of the limits takes no seq, so a fresh read of the configuration would miss it.
Lag is timed from the question, on the follower's clock, so it includes a whole round trip.

## What the simulator found

`bin/tessera-sim followers` runs two clusters with one crowd of clients and one checker. Each cluster has its own storm, the link has faults of its own, and operators ask either side to promote at any time. The invariants of one history are shared, such as the lag limit and one state for each seq.

**A wrong guess: "a node knows from its log whether its cluster follows."** The first version chose by that whether the group's vouch counts for reads. Of the first 40 seeds, one had a node serve past the lag limit.
A node of the follower had come back with an empty disk, whose log names no source. It took its own primary's vouch for the whole cluster's, and passed it on. A replica of an old owner that has yet to replay the release would do the same.
So the vouch itself now says that it is a follower's (`FreshnessProof.ofCopies`), and the log is not asked.

The other failures of those seeds were plain: asks between partitions compared a token's id with the node's cluster id, and `at` called a snapshot that the follower had skipped invalid. It is now `snapshot_expired`.

One later seed seemed to leave a follower stuck for good. The fault was the simulator's: a link throttled to 5 kB/s for 5 s had queued packets until 140 s after it was healed. That queue now holds 10 s at most.

A seed took about 7 s of a crowded core, so CI runs four for each core.

## The source's addresses

`init --follow` takes HTTP addresses, as every other command does, and asks one of them for the cluster's id, layout and peer addresses. Those go into the follower's record. A node that starts has no others, so the follower's primary writes them again when the source's machines change.

## On real processes

`experiments/follower-lag/run.sh` soaks a cluster that has a follower, on loopback. These runs shared 32 cores with a load average of 140 to 280, so they show only that it works under strain. Each is one run.

| run | result |
| --- | --- |
| One partition, 500,000 listings, 60,000 updates a second asked for | The source reached 24,000 a second. The follower's own figure for its lag had a median of 211 ms, a p99 of 2.6 s and a maximum of 3.0 s. It needed no second copy. |
| One partition, 200,000 listings, 16,000 updates a second, clients on both, two promotions | From the fence to the new owner's opening took 236 and 127 ms, by the nodes' logs. The drain before the fence is not in that. 52 writes got `unavailable` and about 1,200 `overloaded`, which was [traced later](after-a-change-of-layout.md#the-soaks-refusals). |
| Two partitions, 50,000 listings, 5,000 updates a second asked for, clients on both, two promotions | The source itself was swamped, with rounds of up to 4.7 s, and the first promotion succeeded only as the writes ended. The checker found no violation in 1,165 batches and 8,390 reads, and an exact end state. |

A time limit ended the first two runs before the checker had given its verdict.

## Not done

- Each byte crosses once only if the follower has no more partitions than its source. Otherwise every group that needs a stream pulled it for itself, [until one lent it](after-a-change-of-layout.md).
- The lag at 60,000 updates a second, what a follower costs the source, and a real link of 70 ms have not been measured.
- The source's merges do not wait for the follower, so a large one holds up the stream until its delta has crossed.
