# Why the held rate falls short of flat out

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

## The problem

A replica held a p99 of 20 ms at about 60% of its flat-out rate. [Earlier](../the-first-warming.md) we had failed to see why, since the benchmark's driver was itself late on our few cores.

## How we looked

`HeldRate` is a driver of one thread that prints every second. It shared two cores with the primary. The replica had two others, 1.5M `market` listings
and 30,000 updates a second, so about half of the real trial. Beside it we read each thread's time on a core and in the run queue, every 100 ms (`/proc/PID/task/*/schedstat`).
The machine's load was 30 to 80 on 32 cores, and flat out varied from 5,600 to 13,700 a second with the neighbours. **So these runs show causes, and no rate.** No answer was checked.

At 5,500 a second, about 70% of the usual flat out, most seconds had no late read. Nearly all late reads came in spells of 0.1 to 5 s, for four reasons.

## Two loops on one core

For 200 to 400 ms at a time, both loops ran for half of the time and waited for the other half, on the same core. The other core was half idle.
It happened while a merge was copied, by a thread that works and naps by turns.

| option | outcome |
| --- | --- |
| Pin each loop to a core | By turns of 4 s, 18 s each: 44 late reads a second against 81, and a median second's p99 of 10.7 ms against 17.3. But flat out was 7,400 against 8,600 (9 s each). A pinned loop also cannot leave a core that another process has taken, and threads that it starts inherit its pin. |
| **A loop that is behind, and has shared its core with another for 2 ms, moves itself once** (`CoreBalancer`) | Switched on and off every 3 s for a minute: 1 such window of 100 ms against 4. That is too few to prove much. |

We do not know how much of this is the crowded machine's. Linux looks less hard for an idle core when those that share a cache are busy.

## Background work did not give way

It was meant to take a quarter of a core while reads wait. While a large merge was loaded it took 50 to 75%, and 536 reads were shed in one second.

- A pause was at most 5 ms, but one step can take longer than that where a huge page's first touch goes to the hypervisor.
- Putting a chunk together from its delta, reading the merge's late patches and moving tables to huge pages were not counted.
- Two queued reads counted as a backlog, and an emptied queue ended the pause. A busy node goes between those all the time, so the pauses were spent on nothing, and none was left for a burst.

Jobs now earn three times their processor time, in one bucket of up to half a second. They spend it only while some read has waited for 2 ms.
So a job takes the slack when there is some, and stops altogether for a burst. A file that the log waits for no longer pauses at all.
Of the two large merges that we saw before, one had 1,173 reads shed and about 2,200 late in seven seconds, and the other at least 951 shed. The one after had none shed and about 1,000 late.

## Collections took page faults

Pauses were 15 to 33 ms every 1.5 s, which alone is over 1% of the time. More than half of that was in the kernel: the old generation was growing into pages that had never been touched.
With `-XX:+AlwaysPreTouch` they were about 9 ms. We [knew that](../collector.md), and had left it as an option, because idle nodes on one machine would each take their whole heap.

A node now touches its heap by itself, from a background thread, once it has allocated twice that much (`HeapPages`). Its young generation has by then taken 60% of the heap anyway.
Of 30 pauses the median was 9 ms and the longest 17. Each still copies 30 MB, of which 16 are the log's cache of recent records.

## Shedding fed itself

[Late reads let the others pass](../the-tail.md#a-short-stall-made-everything-late), and the shedder was told the wait of the oldest read. So after one stall, a fixed number of clients was shed though the mean wait was 6 ms:
those that were not late kept the loop busy, the late ones waited on, and that looked like a standing queue. Refused clients ask again at once, which kept the shedding going.

A window now counts as late only if its shortest queue would also take 20 ms at its pace, which by Little's law is the mean wait. `ReadQueueTest` has 24, 40 and 64 such clients, and all three were shed before.

## A warmed output was still cold

On a tape of 4M listings, searches cost about 17% more than usual for the five seconds after a merge of nearly everything, though its output had been [warmed](../young-segments.md#the-worst-seconds) by 8,000 of them.
Typing had 7 of those points, since the sample held only 1,300 keystrokes. Facets had 5: a segment gets its rows once they would have paid for themselves, which was just after the warming ended.

The output now also gets the merged lists of the starts that the largest segment has used most (`PrefixWarmer`), and each replayed search counts sixteen times towards the facets' rows.
Both builds played the tape at once, and gave the same checksum of all answers.

| in the 5 s after the merge | µs a search | typing | the warming took |
| --- | --- | --- | --- |
| Before | 209 | 541 | 1.4 s |
| After | 195 | 454 | 2.8 s |

By the profile the starts gave about 6 points and the rows 4. Files now also give way from 32 MiB on, and not from 128, since we saw a smaller one take a third of a core through a spell of late reads. That was not measured by itself.

## What did not make a search cheaper

These were on tapes of 4M listings, with all variants running at once. Like runs differ by 2%.

| idea | µs a search, without and with |
| --- | --- |
| The JVM's usual inlining | 219, 216. Through HTTP, at 500,000 listings, 99 and 96. It would [slow a restart](../warm-up.md). |
| Prefetch further ahead of allocation | 239, 237 |
| No safepoints in counted loops; and less unrolling too | 239, 244; 243 |
| Look up a word's typos in all segments at once, when five have needed them | 168, 170, together with the next row. Not kept. |
| Make a query's guesses once, and not twice, when none passes the filter | Their share fell from 2.7% to 2.3%. Kept. |

The last row says why little helps. The second pass was the same code as the first, and took a fraction of the time. A search runs several hundred methods once each, so we think that it pays mostly for fetching and predicting them.

We bounded two designs for the young segments by their shares of the profile, and built neither. One table of terms for all of them could save at most the first steps of the look-ups, which are 3% of the engine in all segments together.
A filter of each small segment's starts could save about 4%, and by arithmetic would cost 1% to build.

Beside 0.3.0, with no writes and 500,000 listings, a search through HTTP took 99 µs against 90. About 5 of the 9 are the guesses at joined, split and inflected words, and 3 are the lesser inlining.

## What is left

- The optimising compiler still takes 5 to 10% of a core two minutes after a start, in bursts of 40%.
- One pause in four is 15 ms and not 9, for the same work.
