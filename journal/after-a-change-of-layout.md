# A change of layout: the feed, relayed reads and one crossing

**The problem.** A [follower of another layout](building-the-follower.md) worked, with three gaps. Positions in the feed of changes expired at the promotion. The old cluster refused reads. And each group of a split pulled the source's bytes for itself, so 1 to 4 took five copies of the log across the link.
Options without numbers were weighed on paper.

## The feed's positions

The runs of changed ids now travel as segments do. A `ChangeHistory` names the partition whose ids count, and a scan passes over the rest.

| option | why not |
| --- | --- |
| The leader rewrites each run with just its own ids | The source's merges name those runs, and bring outputs that would have to be rewritten too, off the loop. |
| Every partitioned scan filters by its own partition | A cluster with misplaced listings would lose their changes. |

A join puts several partitions' runs under one limit, so it forgets the oldest before its sources do. A copied merge may then name runs that are gone. That used to mean damage, and ended the whole history. In a copy it is now ordinary.

## Reads on the old cluster

They go over HTTP to any node of the heir, by the code that passes reads to the previous release during an upgrade (`ReadProxy`).

| option | why not |
| --- | --- |
| A redirect | Clients drop the key on another host, and many follow none for a `POST`. |
| Asks across the link | The old nodes would need the new layout's row, pins and configuration, with no log of it. |

An upgrading node keeps its snapshots from going back by waiting until it has the answer's. A relaying node never will, so it remembers the newest token that it has shown, and asks with that. A read has room for one token. If the client gave its own, that goes first, and the read is sent again only if the answer was behind.

A run of the commands under TLS found that an export's token may also name its selection, which the check of the answer could not parse. So `tessera import` failed through the old cluster.

Not relayed: a change of the configuration with `if_since`, and one of the floor, which first read the node's own snapshot. They get `lagging` there.

## One crossing

The lowest partition that copies a stream is its *lender*. It keeps the source's last records in memory, up to 32 MiB, and streams them to the other groups with the `Child` that ships any log. They ask it which files it has or will have, and fetch only the rest from the source.
The lender passes for a foreign node, so the puller's sessions, windows and pieces did not change. One that refuses or is silent for a second is left for the source, so lending can cost time but never a copy.

| option | why not |
| --- | --- |
| The source cuts each record for each group | It would pay for a follower's layout, and the follower keeps segments whole. |
| The lender ships its own log | That has the copies only once their round is decided, and the others need them to vote. |
| The follower's primary pulls for all | Its group would have to hold every file, and every stream would pass through one node. |

The first version went back to the lender half a second after each refusal. That was sooner than a silent node of the source is given up, so one seed in 800 asked the two in turn for ever. A group now waits for the source's answer first.

In `SplitTest`, 1 to 4 partitions in the simulator:

| bytes across the link | to the lender | to all groups |
| --- | --- | --- |
| The first copy | 139,707 | 145,623 |
| Six seconds of writes and merges | 319,491 | 319,491 |

The rest of the first copy is each group's checkpoint, and the keys. It has not been measured on a real link.

## The soak's refusals

A soak with two promotions had shown about 1,200 `overloaded` and 52 `unavailable`, on a machine with a load of 140 to 280. It was run again, with each refusal's words and time printed.

| cores for ten processes and the driver | updates a second | refused writes |
| --- | --- | --- |
| Idle ones of 32, at a load near 50 | 16,000 | None, and no read was shed. The longest gap in writes was 1.0 s. |
| Three, shared with a simulator | 4,000 | 319, all "too many writes are under way" |

In the second run every refused write and shed read came before the first fence, and none during or after either promotion. So `overloaded` was ordinary shedding.
`unavailable` did not come again. A follower gives it when the source's primary has not said for 4 s that it is at work, as a starved one may not; that is a guess. `PromotionTest` now requires that a promotion refuses no write through any node.

## Four faults that new seeds found

Of 2,800 seeds of `tessera-sim followers`, four failed. None lost a write.

- **A follower's log opened with three records,** and all that handles a log with no write in it counts two. One whose only copy was damaged waited for ever. The lineage is now part of the `EPOCH` record.
- **A takeover in doubt read an image's keys as if they lay in the record.** It called them damaged, found nothing to repair, and tried again for ever.
- **The kept states remembered the first place of each part.** A follower can be brought one part twice, and a repair then opened a file that had gone, which ended the node. The seed passes with that change alone, and there is no scenario for it.
- **A vouch from before the first copy blocked all later ones.** It named the empty state by the follower's own epoch. If that was above the source's, a node that took the image first waited for that epoch, and served nothing for a minute.
