# What that build added to other entries

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

## To [A flood of costly facet searches](../facet-floods.md)

### With partitions, the late searches are not the exact counts

We had blamed the shoppers' own exact counts. Counting by kind showed that **this guess was wrong**. In three spans with a flood of 400, 20 to 49 exact counts were late or failed, of 12,000 searches. So were 253 to 819 of the others.
The p99 was 25 to 43 ms, against 7.5 with no flood.

The gatherers hold a flood back by turns, so a partition's queue of long searches comes and goes, and long tries begin again in between. We tried remembering a flood for a second
(the commit "Try remembering a flood of far counts for a second"). With a flood of 100 the p99 was 22 ms against 46, but with 400 it was 41 to 75. The machine's load was about 70. We removed it.

This rig cannot settle the matter. Each of its nodes believes that it has two cores, and gives heavy work one of them, while all six and the driver share four. The target is still not shown to be met.

## To [What bounded the first load of twenty partitions](../first-load-of-many-partitions.md)

### The import's window

It now keeps 6 MiB more in flight for each further partition, which is what the primary always lets in, up to 48 MiB. The writer's rule of order is the same: no two batches in flight share an id.
A window that grew until it met refusals would need no number of partitions, but every refused batch has crossed the link in vain.

Against a stand-in that answers each batch after 220 ms, 1.5M listings of 540 bytes went at 64,600 and 64,100 a second with the old window, and 105,000 and 107,000 with the new, by turns on four crowded cores.
The window would allow 400,000, so reading the file is probably the limit now, and a large load still gains from several imports at once.
Ninety-six batches of tiny or huge rows could fill the command's heap, so a writer also stops at 160,000 operations or 64 MiB in flight.

## To [A partition of 20M listings on 24 GB](../partition-on-a-small-disk.md)

### Room for one rewrite

`SmallDiskTest` reproduces the expiry: on a disk that is 72% full, rewriting the largest segment ends an export that is two seconds old, though three times that segment is free.
The automatic limit was half of what live data and the headroom leave, and the largest segment was sized when far more was left.

| option | verdict |
| --- | --- |
| Smaller segments | Reasoned. Every search pays, and the segments that exist stay. |
| Put the rewrite off while pins are held | Reasoned. With exports always running, it never comes. |
| Let old snapshots use the headroom | Reasoned. They could then keep out the next rewrite, which is what frees a disk. |
| Add the largest part's size to the limit | Built in "Let old snapshots outlive the rewrite of the largest segment". A heavy stream then pinned that room too, and `aCatalogueOfHalfTheDiskIsRewrittenForEver` had a write refused. |
| **Raise the limit to 1.5 times the largest part, where that leaves the headroom** | Built. Merges are still sized by the old figure, or the segments would grow with it. |

| the export survives on a disk that is this full | 55 to 70% | 72 to 80% | 82% |
| --- | --- | --- | --- |
| Before | yes | no | no |
| Now | yes | yes | no |

Beyond 80%, the old segment and the headroom hardly fit together, and writes come first. For the run above, arithmetic gives a limit of about 350 MiB instead of 236. It was not repeated.

## To [Recovering a partitioned cluster](../recovering-partitions.md)

**Weighed again for 0.4.0, and left open** as `partition-loss-needs-backup`. The standby that survives may be of any age, and the other partitions have long reclaimed that round's state, so there is no common round to go back to.
Going forward means a record that skips trimmed rounds. It would tear their batches, and could skip a change of schema that the partition's segments were never indexed for. A backup loses more writes, but whole ones.

## To [A scope, within which the fallbacks are counted](../scope.md)

### Near matches within the scope

That guess was half right. A profile showed that the pass which finds and grades near matches knew nothing of the scope. It graded listings of every country, stopped when the whole
catalogue had enough, and so had found too few. Each level was then read again for the count, and once more for the page.

Now the pass takes the scope's shortest list: a keyword's, or a phrase's pairs. If that is short, its members are probed. Otherwise it masks the words' bitmaps before any doc is graded.
So such levels are true only within the scope, and are cached only under a key that has it. A scope of several values, or of a range, gets none of this.

Measured as in [lists for phrases](phrase-and-field-lists.md), for a shopper's recurring queries:

| microseconds | no scope | a country | a shop |
| --- | --- | --- | --- |
| Before, three runs | 475, 484, 415 | 1,460, 1,517, 1,455 | 1,184, 1,303, 1,263 |
| After, two runs | 447, 477 | 842, 978 | 724, 680 |

A country is still at the limit of twice: 1.5 to 2.2 times over all runs. A quarter of its time is now scoring, mostly of listings that no other country's search has read.

## To [Corrections and suggestions](../suggestions.md)

### The route came after all

A search box that wants only suggestions had to know five members, and to download hits that it threw away. `/v1/suggest` spells its request out as that search before the key's
restrictions are applied, and leaves the hits out of the answer. So the feared second set of keys, admission and limits was not needed, and partitions see an ordinary search.

It reads 50 hits in `best_match`, and gives up no word. With `most`, a stray word that no listing has would be kept in every suggestion. The route itself was not timed.

## To [Warm before ready](../warm-up.md)

### A second try, with less inlining

The first trial of JDK 25's cache had the usual inlining, so we tried again with ours. The rig was the same, with `HeldRate` searching flat out from the 14th second. Each row is one run, and the final speed was 21,000 to 24,000 a second unless it says otherwise.

| options | 17,000 a second after, s |
| --- | --- |
| As shipped | 27 |
| Four optimising compilers, with thresholds a third as high | 26 |
| Four, with `FreqInlineSize=50` and `InlineSmallCode=500` | 23, but it levelled off at about 19,000 |
| Those, with two shoppers, lower thresholds and `MaxInlineLevel=9` | 22, and it levelled off at 17,000 |
| Four, two shoppers, and a cache of classes and profiles from a run of the same searches | 25 |
| The first compiler alone | Never: 1,200 a second |

The last row is the reason. Vectors and memory segments are some eighteen times slower without the optimising compiler, so a node is slow until nearly all of the engine has been through it.
The JVM listens after 3 s. The compiler's 20 s and the rehearsal's slow searches then share four cores. None of these was kept, and the aim is still missed. It needs compiled code that outlasts a restart, which JDK 25 does not keep.

### Cold after a first load

Nodes rehearsed only once a first load had ended. On a quiet machine, shoppers who came just then had 37,000 to 66,000 searches refused in the first 10 to 15 s.
But a follower only copies finished segments during a load, and has cores to spare. So it now rehearses then too, for up to a minute. Primaries and builders still wait.
Any rehearsal also pauses while real reads are waiting, since it had been taking their cores and the compilers'.

A standby on two cores was given 1.5M listings, and then at once 1,500 searches and 15,000 updates a second. The primary and the loader used those two cores too, and two more. Each row is one run, on a crowded machine.

| | the load took | refused in the next 30 s | p99 under 20 ms after |
| --- | --- | --- | --- |
| A rehearsal after the load | 35 s | 24,397 | over 30 s |
| And one of 20 s during it | 40 s | 8,779 | 21 s |
| **Up to 60 s during it, and pausing for real reads** | 47 s | 52 | 5 s |

So where a cluster's nodes share too few cores, as on a laptop, a large first load pays for the compiling that used to follow it. We did not measure a load whose followers have cores of their own.

In a later run the rehearsal during the load ended after 557 searches, each still taking 5 ms. One shopper had left the compilers idle, and that passed for the end. On a node that is ready already, it now takes 10,000 searches at least.

`capacity` also showed a p99 of about 200 ms in its first measured spell, for searches and acknowledgements alike, where 0.3.0 with its own driver had 12 to 17 ms for searches. In two runs here all acknowledgements stopped for 0.7 s just as that spell began.
In the one whose log we read, the searches' p99 was 640 ms, but the replica logged no request of 250 ms. **The stall was the driver's:** it loaded the text analysis for the first answer that it kept.
It now does that beforehand. In one pair of small runs against the same server, the searches' p99 went from 362 to 38 ms, and the acknowledgements' from 432 to 85.

## To [Words by field, phrases and negation](../words-by-field.md)

### `in` was not built at first

It and the pairs [came later](phrase-and-field-lists.md). This is how it stood.

## To [A partitioned backup that was taken under writes could not be restored](../bugs/backup-with-open-round.md)

**It came back with the feed of changes.** An open round then also has a run of changed ids, which a restore into another number of partitions left out. Now every group that holds listings copies those runs, and the new image names them only if the number stays the same.
`JointBackupTest.soItIsIfChangesAreKept` failed for two of its three numbers before that. Any new kind of part that a `PREPARE` can name needs a case there.
