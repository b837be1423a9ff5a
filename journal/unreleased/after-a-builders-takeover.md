# The second after a builder's takeover

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

**Problem.** At 400M listings a paused builder [stopped its partition's writes for 3.85 s](../overlapping-rounds.md#two-slow-spells-in-the-fault-run-of-400m), against a target of 3.
Noticing and taking over took 2.41 s, which are margins and stay. Then half a second passed before a round opened, and that round took 0.96 s.

We paused a builder of two partitions on four crowded cores, under 5,000 updates a second, and logged each try at a round. Writes stopped for 3.11 s. That and the simulator showed three costs.

## Going through the backlog filled the primary's loop

Every 20 ms the primary goes through all the held batches, to find those that may pass. That cost 0.15 µs a line in the small run, and the large one held some 150,000 lines.
The interval was counted from the start of a pass. So once a pass outlasted it, every message of every builder began another, and each step towards the new builder queued behind them.
This is the likeliest cause of the half second, and of the 0.97 s for which the other partitions stopped. The run's logs cannot confirm it.

| real time for a pass, with 24 simulated partitions and about 100,000 lines; median of 21, one run each | ms |
| --- | --- |
| Before | 25 |
| The ids' hashes unboxed | 21 |
| No count of lost builders for a batch that has lost none | 19 |
| **Both** | 12 |

A pass is now also followed by a pause of its own length. That was not timed, since the simulator's tasks take no time.
Keeping the held ids from one pass to the next would cost less still. We did not build it: the order of writes to one id rests on that set, and every other user of the queue would have to keep it right.

## A batch from the paused node held up the rest

A batch that others have passed needs its client seen again, and later batches for its ids wait up to 500 ms for that. If the paused builder had forwarded it, no answer comes.
The question was put only once the successor was there. It is now also put once during the outage. In the simulator the wait after the takeover was 554 ms, and `PausedBuilderTest` now holds it under 400.
I first took this for the half second of the large run, since the figures agree. But that run sent all its writes to the primary.

The price is that a forwarder which stands still for over a second gets `unavailable` for such a batch, even if it wakes before the takeover.

## The first round had the whole backlog

A cold builder took about 90 µs a line, and was given 7,500 at once. Its rounds now begin at 1,024 lines and double. So the oldest writes wait for some 100 ms of building instead of 700, and the newest for two more commits.
A longer rehearsal was the other option. It would compete with the searches' for the compiler, on every node at every start.

By arithmetic the large run's stop would now be 2.8 to 3.0 s. **It has not been run again.**
