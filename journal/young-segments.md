# Searches under a full stream of writes

## The problem

Under 60,000 updates a second a replica answered about 60% of the searches that it did with none, and held a p99 of 20 ms at about 60% of that.
The aims were 80%, and twice the held rate. **Neither is met.** An earlier study had put the largest cost in the twenty or so young segments, and proposed one appendable index in their place.

## How it was measured

Runs under real writes never meet the same segments twice. So [`RecordedStream`](../experiments/RecordedStream.java) records what a primary ships, and plays it to a replica's store with the same
200 searches after each flush. The tape was 31 s of `market` at 4M listings, with 17.8 segments on average. Two builds ran at once, two threads each, on four cores of a crowded Zen 5 guest.
Times are thread CPU for the last 164,000 searches, without HTTP. Every pair that should have agreed gave the same checksum of all 314,000 answers.

Two processes of one build differ by 2%, and runs minutes apart by 25%. So a small gain is given as the change in that code's share of the profile.

## The roofline

A dependent cache miss took 252 ns, an overlapped one 8.6 and a line in sequence 2.0. On small pages they took 448, 15.9 and 2.9.
The study counted 440 lines in sequence, 930 scattered ones and 20 dependent misses for a search at 2M, which makes 14 µs, or under 28 at 4M. A search took 190 to 240 µs.
No method has 5% of that. Loops that only load cache lines have about a fifth in all, and the rest is spread over several hundred methods.

## The appendable index: bounded, and not built

| | µs a search | typing | keywords | segments |
| --- | --- | --- | --- | --- |
| As it was | 230 | 541 | 108 | 17.8 |
| Every segment under 30,000 listings hidden | 174 | 398 | 78 | 4.3 |

So an index that cost nothing would save 24% of the engine, or about 16% of a replica. It would not cost nothing:

- Only looking up each flush's words without digits in a lasting dictionary, which `Vocabulary` already does, takes 2.5%. The index needs every term, and 750,000 postings a second.
- It must still be searched, and is in no rank order. A category's page or a short start would read all of its young matches.
- Deletes, patches, columns, facets and sorts would each need a second form.

We estimated a net 5 to 8%, and took the changes below first. That is an estimate: no prototype was run.

## What each change gave

| change | alone |
| --- | --- |
| **Merge a start's lists sooner.** The chance counted what a walk costs, but not that a merged list also makes each later probe cheaper. | Typing 564 to 510 µs, and 535 to 479 with a shorter warm-up. The mix 3%. |
| Merge short lists by sorting, not through a bitmap of the segment | 3.2% to 2.9% of the profile |
| **Load patched values in a loop of their own**, as written ones were | A category's page 364 to 332 µs, in a pair whose keyword searches rose 4%. 6.8% to 4.5% of a cold profile. |
| Share out the learning of a flush's words. All threads meet a new segment at once, and each had read all of it. | 3.5% to 2.5%, with two threads |
| Load the lines of a query's guesses together | 4.2% to 3.2% |
| Huge pages for small allocations (`PagePool`) | 2% less in two pairs, and 2% more in a third. Page faults fell from 1.8% to 0.3%. The study had 7%. |
| No stream or iterator for each header and member | Not measured. They were 0.7% of a replica. |

All together, with that day's work on near matches, the mix went from 243 to 226 µs: keywords 8% less, a category's page 15%, and typing nothing.
Grading all of a keystroke's near matches had taken back typing's gain. Giving those an ordinary plan again took typing from 596 to 525 µs, and the mix from 230 to 221.
Two last pairs of the first and the final build, on a busier machine, gave 245 to 218 µs and **245 to 237**. So the engine costs 3 to 11% less on the same segments. Nothing was measured at 20M listings.

### What lost

| idea | outcome |
| --- | --- |
| Read through one constant `MemorySegment` that spans all memory | 247 to 240 µs. That is too little for giving up every check of bounds and lifetime. |
| 128 bytes a listing for merged starts, in place of 48 | Typing 479 to 508 µs. The further lists did not repay their merging within 25 s. |
| Load more of a sorted list before probing it, and all of a short one before pooling it | No gain |
| The parallel collector | 240 to 233 µs, but [its pauses are longer](collector.md). |
| A parser of our own for heads and bodies | Not built. Netty's decoder had 0.8% of a replica, and Jackson 1.6%. |
| Incremental checkpoints | Not built. They now give way, as below. |

Each of the first four was a few lines or a constant, and was not committed.

## Why there were more segments

A part joins a merge only if it is a twelfth of the largest. So the odd tiny flush in a stream of large ones was never merged: on one tape, segments of 37 and 30 listings stayed
from its start to its end. Up to seven can gather. A quick merge now takes them along. The rule is as old as 0.3.0, and how many gather is chance, so this may explain 23 segments against 19. We did not show that it does.

The other extra segments are inputs of merges under way. On a small cluster whose primary had one core they were 10 of 22, with about three quarters of that time in merging and a quarter in copying.
A busy replica's window is one chunk, and it asked for the next only after writing the last, which gave about 55 MB/s a file. It now asks first. Files of 2, 7 and 30 MB then came in 24, 105 and 375 ms, in place of 38, 130 and 512.
But the later run had its files in memory, so that does not show the cause.

A light stream, such as a partition's, has as many flushes as a full one, and rewriting them costs little. Under a quarter of the usual stream, small parts are now merged four at a time in place of eight.
At 3,750 updates a second that left 8.0 small segments in place of 12.8. Searches took 141 µs against 143, but the narrower tape happened to have four large segments and the other two.
For a full stream we reckoned the same change at under 2% of a replica for 15% more bytes shipped, and left it.

## The worst seconds

The held rate is set by the seconds around a large merge. Two things happen then.

**Long jobs take a core each:** loading the file, a checkpoint, unmapping the inputs. They now pause while reads are queued, for up to three times as long as they have worked (`BackgroundWork`).
A fixed pace would slow an idle node too, and the study's trial of `SCHED_IDLE` seems to have starved the copies.
In [a model](../experiments/GivingWay.java), with reads on 80% of four cores and a job of 1.5 s, five turns each:

| | reads over 20 ms | the job took |
| --- | --- | --- |
| Not giving way | 53%, 28%, 48%, 40%, 42% | 1.5 to 1.8 s |
| Giving way | 1.4%, 0%, 4.8%, 2.4%, 22% | 5.2 to 5.6 s |

**The output has no tables.** We had [put that at a quarter more CPU](the-tail.md). With every segment cold it is 2.5 times for half a second, and a third more for five seconds.
Some eight kinds of table share the cost, so a replica does not build each. It replays a sample of its recent searches on the output before it reports the file as held (`SegmentWarmer`).
That takes at most half as long as the copy did, gives way too, and stops if the log waits for the file.

| µs a search, by half seconds after a cold start | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Cold | 580 | 319 | 298 | 283 | 302 | 300 |
| The largest segment warmed by 10,000 searches | 403 | 333 | 235 | 252 | 287 | 320 |

The second row also has the loop for patched values, and its other segments are still cold. Warming spends more CPU than it saves, but spends it when no read waits.
What these two changes do to a real replica's held rate **has not been measured**.
On a small real cluster, four large merges were warmed and put to use, and none of 6,011 checked answers was wrong.
