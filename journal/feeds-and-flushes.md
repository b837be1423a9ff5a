# What holds up a feed's acknowledgements

## The problem

Three feeds missed 60,000 updates a second beside searches. The acknowledgement's p99 just after a load was two to four times that of 0.5.0, [for a cause that was not shown](replica-tail.md#what-segment-6-costs-the-writes), and the top rate was a tenth lower.

## Method

[`experiments/write-trace`](../experiments/write-trace) patches a build to print each step of each flush, and to sample the loop when one task takes over 10 ms. Its `run.sh` runs a feed of `feeds.sh` and sums those up.

The machines were EPYC guests of 32 cores, a new one for each group of runs. The primary had 8 cores and three standbys 5 each, with files in memory and no cap on the link, unless a row says otherwise.
**Each figure is one run of 12 to 25 s, after 25 to 60 s of warming, on 0.5M to 3M listings.** No checked answer was wrong. Two things spoil such runs. The first run that touches much of a guest's memory stalls for 30 to 70 ms at a time in page faults, and in two groups the host withheld up to half of the cores' time.

## The roofline

| feed | the primary's µs an update | 8 cores could take | it took, at first | a flush's look-ups, serial step, building, logging, in ms |
| --- | --- | --- | --- | --- |
| `top` | 32 | 250,000 | 197,000 | 23, 10, 22, 11 |
| `relist` | 50 | 160,000 | 60,000 | 4, 1, 5, 2 |
| `single` | 98 | 82,000 | 58,700 | 11, 7, 8, 4 |
| `long` | 101 | 79,000 | 58,300 | 17, 4, 29, 10 |

One flush runs at a time, and the next takes all that came meanwhile. So as its steps near the time that their lines took to arrive, latency runs away, and that came before the cores were full.

The processor's profile is still flat: no Java method has 2%. For `long`, merges are 33% and flushes 22%. For `single`, HTTP is 23%, the loop 17% and the peers' frames 12%.

| share of the primary, less its compiler | 40,000 a second | `top` | `long` | `single` |
| --- | --- | --- | --- | --- |
| **The feed of changes:** building and merging runs of ids | 3.7% | 2.5% | 1.4% | 1.6% |
| Headlines and the table of terms, which segment 6 added | 3.5% | 3.1% | 3.2% | 1.6% |
| Planning merges | 1.3% | 0.5% | 1.1% | 1.3% |

So the feed costs under 5%, by the profile, and the first two rows explain over half of the top rate's loss. Neither was made cheaper.

## After a load, the log's sync waited behind merges

A large file was synced every 8 MiB. A load's last merges write several at once on each node, and a sync of the log queued behind all that the disk had been given.
[An earlier bare test](write-stalls.md#what-stalls) had one such writer, and so missed it. With four, on a disk of 1.8 GB/s:

| the writers sync | the log's sync, p90 and longest in ms |
| --- | --- |
| There are none | 2, 12 |
| Every 8 MiB | 18, 31 |
| Every MiB | 3, 5 |
| Every 8 MiB, one at a time | 4, 7 |

Both cures would tie all merges to the latency of a sync, so a disk with slow syncs would have its writes refused. Instead `DataFile.append` hands the disk each MiB with `sync_file_range`, once the one before has gone, and still syncs every eighth.
That call uses the file's second descriptor. Linux reports a failed write once to each, so the real sync still fails.

| 15 s just after a load of 3M, one standby, both on one disk | before | after |
| --- | --- | --- |
| The log's sync, p99 in ms | 66 | 5 |
| **Acknowledgement, p99 in ms** | **197** | **68** |

The second run also had the loop's priority and the pausing merges below, which cannot have shortened a sync.

## A flush's jobs woke each other in turn

A flush's look-ups took twice as long as their processor time allowed. Timing each job showed that the last had not begun until most of the step was over.
A thread that takes a job from a `LinkedBlockingQueue` wakes the next thread, so one that waits for a core holds up all the rest.

| 45,000 a second on four crowded cores, means in ms | blocking queue | every thread woken at once |
| --- | --- | --- |
| The last look-up begins after | 4.6 | 2.2 |
| The look-ups take | 7.4 | 3.9 |
| Building takes | 5.9 | 4.1 |

`WorkerPool` also lets whichever thread is first take the job, and a look-up is now of 256 lines, where it was of 512. Those two were not timed apart. With all three, the look-ups of `long` went from 7.5 ms to 5.4, and those of `single` from 8.0 to 4.9.

## A flush's steps queued behind requests

With one listing a request the loop is nearly full, and each of a flush's three steps came back at the end of its queue. A step now keeps the place that it had when its jobs began.
With that, and two streams taken out of each request, `single` took 68,100 a second flat out, against 58,700 on another machine. This was not shown by itself.

## Long descriptions

| `long`, 500,000 listings | updates a second | refused | p50, p99 in ms |
| --- | --- | --- | --- |
| As it was | 59,500 | none | 77, 168 |
| Merges pause while a flush lacks cores; with stalls in page faults | 55,100 | 7.4% | 106 |
| That, and a builder for each 384 KB in place of 768, up to six | 58,900 | 0.8% | 58, 120 |
| Six builders, no pauses, `WorkerPool`; with stalls | 57,900 | 3.7% | 62 |
| That, and up to four merges of a tier once they are behind; with stalls | 56,200 | 6.1% | 87 |
| **The same with four builders, as it is now** | **59,800** | 0.003% | **51, 104** |

We take the refusals for merges that were behind, since there were up to 101 segments, but their reasons were not printed. The stalls hide what the further merges gain by themselves.

**[The pauses](../experiments/write-trace/merges-give-way.patch) were dropped.** I guessed that flushes lost their time to merges on the same cores. But `top` had the same 23 ms of look-ups with them, and took 204,000 a second.

## What it came to

| feed, beside searches | updates a second | acknowledged, p99 in ms | searchable, longest in ms |
| --- | --- | --- | --- |
| `relist`, before any of this | 59,600 | 73 | 90 |
| `single`, after a ramp of 37 s | 60,000 | **119** | 155 |
| `long` | 59,800 | **104** | 132 |
| `market`, three partitions whose nodes were under half busy | 59,900 | 57 | 77 |
| `market`, four partitions of six cores, after a ramp of 40 s | 301,000, none refused | 181 | 216 |

The runs of `single` and with partitions had six builders. Three partitions took only 270,000 after 25 s of warming. For their first 25 s after a load, partitions acknowledge in up to 1.5 s, while everything is compiled.

Three alternating runs of `capacity --listings 4000000 --primary-cores 6 --phases top --age 10s --warm-up 12s --duration 12s` fell on a starved host, and **show nothing in this build's favour**:

| | 0.5.0 | this build |
| --- | --- | --- |
| Seconds that the cores waited for the host | 60, 397, 141 | 713, 256, 273 |
| Top rate, thousands a second | 152, 155, 172 | 56, 85, 145 |
| Acknowledgement just after the load, p99 in ms | 73, 243, 82 | over 1% refused, 159, 311 |

On a quiet host, this build then took turns with itself less the changes above, with `--listings 3000000 --age 9s --warm-up 3s --duration 10s`:

| | without them | with them |
| --- | --- | --- |
| Top rate, thousands a second | 171, 170, 164 | **176, 184, 222** |
| Acknowledgement from 6 s to 9 s after the load, p99 in ms | 121, 89, 76 | 74, 72, **133** |
| First load, thousands a second | 110, 120, 119 | 113, 111, 115 |

So the top rate's median rose by 8%. The p99 after a load is better in two runs and worse in one, so the syncs are not its only cause. The standby is then using all of its cores. Each whole run took about 7 s longer, and we did not find out in which step.

## What is left

- No feed was run for ten minutes, with a disk for each node, or behind a capped link.
- A cold primary is slow for half a minute, and `single` at its full rate then falls 5 s behind. Only searches are rehearsed.
- A write on a connection that has been silent still [waits](feeds-front-door.md#the-wait-after-a-silence) 24 ms or more, which is part of every p99 above.
- The loop still applies a flush's patches and copies its segments while no look-up runs.
