# The `market` workload, and why `3657139` collapses on it

Generators written apart from the product showed that the reference workload flatters us. On 13 machines at the rates that we
had claimed, 37% of their searches failed. `market` has those generators' traits, and is described in
[docs/benchmarks.md](manual-0.5.0/benchmarks.md#market).

Every figure below is from a 32-core Zen 5 virtual machine **that was busy with other work**, at load averages of 15 to 80, and from
single short runs. Figures in CPU time or bytes mean something. Rates and latencies show only directions.

## Choices in the generator

**Which listings exist.** The reference workload deletes at random and puts at random. With 5% deletes and 20% puts, a fifth of the catalogue
ends up absent, and a patch of an absent listing costs nearly nothing (reasoned). Remembering what exists would take memory and make
the stream sequential. So the products take turns: the n-th delete removes the oldest listing, and the n-th new listing is the same
product under a new id. An update's number then says which id is current. A test finds fewer than one update in a thousand missing
its listing. It also keeps the searches honest, since they are drawn from titles, and would otherwise find less as a run goes on.

**Batch sizes** follow a power law with a mean of about 35 and a maximum of 1,000. Drawn independently, they would move a 10 s run's rate by
2% (calculated). They are taken at the quantiles of a golden-ratio sequence instead, and only the gaps are random. The price is that two large
batches never come together.

**Word lengths were wrong at first.** Searches' words had 6.5 letters on average, and 90% had the five letters that allow a typo. In the ESCI
queries those figures are 5.3 and 59%. We noticed because search as you type took half of all the engine's time. They are now 5.5 and 75%.
The figures below that say "long words" are from before this change.

**Does it cost what the other generators' traffic did?** Theirs cost `3657139` 210 to 400 µs a search on 8 segments of a Zen 3. `market`, with long words,
cost 308 µs on 28 segments here, with no writes. It ships more: 3,500 bytes an update in the two minutes after a load of 4M, against their 1,560 to 1,950.
Some of that is the load's own merges. We did not separate them.

## Checking when every category shares its words

The reference check holds a few categories, and relies on words that only one category has. `market` must not have those.

| option | outcome |
| --- | --- |
| Check only category and shop pages | Reasoned against: no search with words would be checked. |
| Afterwards, make the whole history again and keep what the sampled searches match | Reasoned against: it takes a pass over every listing and update, which is minutes at 40M, and typos make every word a candidate. |
| Reserve some words for the watched listings, in every category | Chosen. Such a word is mixed with the commonest ones in ordinary searches, so the long lists are checked too. |

The reserved words have the letters `q` and `z`, which no other word has. A typed word with more of them than it may have edits can match only a
reserved word, so typos and prefixes are checked as well. A watched listing's id ends in `W`. A set of ids, as the reference check has, would miss a
patch that overtakes its listing's first put in the driver.

`match: most` decides how many words may be lacking before any filter, so a category filter does not confine it. It is checked with reserved words
alone. On `reference`, whose category words have unwatched neighbours, `most` together with typos is left to the soak.

## The suspected loop

The suspicion was that (1) merges wait for their copies, so slow copies mean more segments; (2) more segments make replicas busier; and (3) busy replicas
copy slowly. **The first two are shown. The third holds only when a replica is badly starved, and we did not see the loop run away.**

### A wait for copies makes segments, and segments make searches dearer

`tessera-bench aged --writing` ran on `3657139`, changed to log each finished merge only after a delay and to count the thread's CPU time. The three runs were
simultaneous: 1M listings, long words, 30,000 updates a second, and four samples of 12 s each.

| delay | segments | `keywords` µs | `faceted` µs | `category` µs | `typing` µs |
| --- | --- | --- | --- | --- | --- |
| none | 22 to 33 | 92 to 105 | 168 to 199 | 452 to 525 | 5,500 to 7,800 |
| 1 s | 34 to 73 | 131 to 146 | 231 to 263 | 577 to 678 | 11,000 to 12,000 |
| 4 s | 61 to 96 | 190 to 207 | 319 to 335 | 754 to 854 | 9,200 to 13,700 |

One second is the least that `MergeGate` gives a slow replica, and it costs every replica 40% more for a plain search. Four seconds give about the segment counts,
and the doubling, that were seen on 13 machines.

`typing` is a cliff of its own. With no writes it took 971 µs at 4M. Under writes it took six times that at 1M, and 85% of all search time. We did not profile it.
Each new segment has to learn its words, and one thread of searches paid for all of that here.

### Busy replicas copy somewhat more slowly

[`experiments/busy-replicas.sh`](../experiments/busy-replicas.sh) gives a primary three replicas of two cores, and by turns offers them far more searches than they can
answer. `3657139` was changed to print how long each finished merge waited for its copies. The rows of each run are in order.

| run | replicas | searches refused or late | wait, median and p90, ms | segments, mean and most |
| --- | --- | --- | --- | --- |
| 2M, 60,000 updates/s | at ease | | 50, 202 | 41, 52 |
| | all offered 9,000/s | 90% | 76, 421 | 46, 67 |
| | at ease | | 91, 577 | 38, 52 |
| 500,000, 15,000 updates/s, while the machine was quieter | at ease | | 54, 279 | 28, 35 |
| | all offered 6,000/s | 37 to 40% | 76, 252 | 30, 43 |
| | at ease | | 50, 126 | 26, 35 |
| | all offered 6,000/s | 25 to 30% | 50, 127 | 26, 32 |
| 1M, 30,000 updates/s, as the load average rose to 80 | at ease | | 51, 260 | 36, 44 |
| | the one that is no standby offered 6,000/s | 90% | 101, 801 | 38, 49 |
| | at ease | | 561, 2,488 | 42, 51 |
| | one standby offered 6,000/s | 90% | 1,747, 14,656 | 46, 55 |

- **The failing searches are reproduced, and they need no loop.** Under 60,000 updates a second, a 2-core replica answered 800 to 1,200 searches a second and missed the rest. A 4-core one at 4M,
  with long words, answered 2,290 flat out, and 10,500 once the writes had stopped. The target is 12,500 of 8 cores.
- Searches alone, over loopback, added at most a fifth to the segments. Replay and copies have threads of their own, and get a share of the cores.
- When other processes starved the replicas too, waits reached seconds, also in turns with no extra searches. Segments then stayed under about 55, because the
  primary refused writes instead: 29% of the batches in that run.
- Loopback has no limit on bandwidth, and this tree was two levels of one or two children. On real machines a relay sends every merge to four children. That may be what turns a
  busy replica into a wait of seconds there. We did not test it.

So the larger cause is plain cost: what an update makes a replica do, and what a search pays for each segment. The gate amplifies it, since one slow copy raises
the cost of every replica's searches. Both need mending.

## The driver

Against a server that does nothing, a search cost the driver 25 to 40 µs, half of it in the kernel, and an update 7 µs. It sent 398,000 updates a second on 2.8 cores. It reached
99,000 searches a second on the 3 cores that the machine would give it, so 150,000 from one driver is calculated and not shown.

Under G1 its own pauses were 6 to 24 ms on the busy machine, every 4 s, which is more than the p99.9 that we want to measure. Side by side at 20,000 searches and 60,000 updates a
second, ZGC took 8% more CPU and gave a p99 of 25 ms against 49. We switched, and had to switch back: one driver grew to 19 GiB and ran the
machine out of memory. With a soft limit of 2 GiB it still took 6.6 in a small run, where G1 had taken 2.3 in a large one. So a p99.9 includes the driver's pauses, and `driver late` shows
whether they matter.
