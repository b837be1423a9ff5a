# The last check of 0.6.0: the promises

The tester was a model that wrote none of the product, but for the two fixes below. It had seven cores of a machine with a load of 100 to 200, so the times in the promises are not judged, except under [slow nodes](#slow-nodes).

    TESSERA=RELEASE/bin/tessera experiments/record-check/run [short|full|timed]

`load.py` records every request and answer of real processes while it makes faults. `check.py` replays the committed batches in `model.py`, which shares no code with the product, and compares each answer with its snapshot.
They grew from the recorder of [the check of 0.4.0](unreleased/final-check-0.4.0.md), which the project did not have. `full` has records of the kinds below, and has not itself been run end to end.

## The records

Clients write 4,000 listings with ids by a power law, hang up, repeat and settle on any node, and use every feature in the list. The schema, the codebook, the synonyms, the rules and the version floor change meanwhile.

The faults are kills, power cuts that drop unsynced data, pauses, SIGTERM, handovers, lost coordinators, and cuts, also one way or of large packets. Disks are old, empty, damaged, full or hung. CPU, syncs and links are slow.
Nodes exchange addresses, also with a follower's. A follower is cut off, loses disks, and is promoted and back.

| code | partitions | also | requests | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| `98f31971` | 1 | A follower | 52,089 | 37 | Held. One flag was the checker's: it counted a product's puts that `invalid=skip` had rejected. |
| `98f31971` | 3 | A follower | 22,596 | 16 | Held |
| `98f31971` | 3 | A follower | 42,917 | 28 | No loss or wrong answer, but **[a primary exited](bugs/lease-ends-within-a-task.md)**, which ended the record. |
| `98f31971` | 1, moved to 2 | 30,000 listings | 11,628 | 1 | Held. One flag was the rig's: it wanted the old cluster to be able to fail over. |
| `88e8de11` | 1 | Two forced recoveries | 40,691 | 10 | Held. Nine writes were given up. |
| `fa983ebb` | 1, and 3 | Slow nodes | 141,530 | 24 | Held |
| `fa983ebb` | 3 | The faults that the third record had not reached, and a power cut of all | 8,399 | 7 | Held |
| **`75a96814`**, with the last changes of the product | 1 | `run short` | 22,026 | 16 | **Held** |
| **`75a96814`** | 3 | `run short` | 21,657 | 16 | **Held** |

`run short` has a follower and one fault of each family, and took 9 minutes. It ran once, with new seeds.

**The checker can fail.** It caught 37 of 37 violations that `plants.py` put into a sound record, one at a time. Eleven are of the new features, such as a change missing from the feed, a guard that was passed and a late variant that came back.

## The promises

The ids are the checker's. The counts are of comparisons in the first six rows above.

| id | the requirements or the manual promise | verdict |
| --- | --- | --- |
| B1, R1, R42 | An acknowledged write survives failover, power cuts and an old or empty disk. Only a forced recovery gives one up, and then its token gets `write_lost`. | Held: 38,000 batches, and 77 last exports, one from each node |
| B2, R2, P1, P2, Q4 to Q18, Q42 | A read is exactly one committed prefix, with any number of partitions: hits, order, totals, facets, scopes and later pages. | Held: 134,291 searches and 51,430 gets |
| Q1, Q41 | One request in one snapshot has one answer on every node. A shopper's hits are current and pass the filters. | Held: 15,772 repeats and 7,824 shoppers' pages |
| B3, R3, R4 | A token or `fresh` sees its writes, or is refused as retryable. | Held: 16,337 and 41,888 |
| B4, B6, R7 to R9, Q2, Q20 to Q24 | A snapshot never changes, is kept for its lease, and then expires with an error. An export is whole only with `done`, and resumes anywhere. | Held: 24,415 reads of older snapshots, 982 expiries and 255 exports |
| B5, R5, R6 | No node serves from beyond the lag limit, or goes back. | Held: 174,721 |
| W1 to W5, W27 | A batch is atomic, has one seq in the order of real time, and is not applied if it was refused. | Held: 37,993 answers |
| W6, W7, W23 to W26 | A key has one final answer. `settle` is truthful, and no write starts after its client has left. | Held: 1,264 repeats, 1,697 settlements of unapplied keys, and 458 batches whose clients had left |
| W11 to W15, W28 to W31 | Versions, tombstones, the floor and `restore` follow their rules. | Held in all those batches, and in 167 exports of versions |
| W16 to W22 | `add`, `if` and writes by filter see all earlier writes, and a 412 is true of some state in its interval. | Held: 7,048, 2,263 and 1,997 batches, and 3,168 refusals |
| S1, S5, S8, S12 | A change of the configuration comes at one seq on every node. | Held: 177 changes |
| R12 to R14, R19, R31, R38, R39, P3, P5 | Service goes on through a fault that is survived. The cluster heals within 60 s, and no node ends by itself. | **Broken once** in 116 faults, and mended |
| R13 | A leader with a slow link, or one that loses its large packets, is replaced within 10 to 15 s. | **Broken** if the link loses [most large packets but not all](bugs/policed-primary-keeps-role.md) |
| Q40, C11 | Errors are well formed, and none is a 500. | Held: 41,951 |
| N1 | A copy that applies the feed equals a whole export, with filters and `fields`. Each id comes once, in order. | Held: 2,823 answers, 33 of them resumed on another node |
| N2 | Restarts, takeovers, replaced disks and repairs lose no changes. | Held: each of 63 refusals came with a new schema under a filter, a full disk or a forced recovery |
| N3 | `at_most` refuses the whole batch, and counts all partitions. | Held: 219 passed and 62 were refused |
| N4 | A dry run says what the batch would do now, changes nothing, and ignores its key. | Held: 1,250 |
| N5 | A product's newest message wins in any order. | Held: 1,139 newest and 190 late ones |
| N6 | `distinct` shows one hit for each value, `members` its group's first matches, and `distinct_total` their number. | Held: 5,986, with `members` in 2,936 |
| N7 | A formula or a stored preset orders the window, the same on every node. | Held: 10,718 |
| N8 | Rules add their pins and filters, from one snapshot on. | Held: 2,439 pages with pins |
| N9 | `spread` moves hits to later pages, and drops none. | Held: 5,284 |
| N10, N11 | The nearest pass the filters, are in order, and are exact with `"all"`. Through a change of codebook they are the same on every node. | Held: 6,020 searches, 2,429 repeats and 32 codebooks |
| N12 | A suggestion begins with what was typed or corrected, and finds a listing. | Held: 5,488 |
| N13 | An answer does not depend on a node's caches. | Held, [below](#beside-the-records) |
| N14 | All of these hold across a follower and its source, and through a promotion. | Held: 25,056 reads of a follower, and 7 promotions |

**Not checked here:** the rates and sizes, the times of failover, the bytes that pins hold, zones, clocks, forced promotions, forced recoveries with partitions, cursors with `newest` under writes, tree models, the recall of vectors, keys and TLS, upgrades, the clients and Kafka.
The model knows only plain words, so it does not judge typos, stems or relevance.

## Beside the records

- **Caches and layouts.** The caches of matches serve only segments of 4,096 listings or more, so most records never used them. `layouts.py` sends 43,000 real products' searches to a node with caches, one without, and three partitions, changing one member at a time between writes and new synonyms.
  None of 7,128 searches differed. The last 1,356, on `fa983ebb`, also compared pages by cursor with one long page, under `spread` and positions.
- **The feed judges its filters from stored listings, and an export from the index.** 415 feeds, with guesses, signs, attributes, places and absent fields, agreed with their exports. With 1 MiB of changes kept, or none for a while, a feed was right or got 410.
- **A field that becomes a vector,** is cancelled, changes its dimensions or becomes another type altered no older snapshot, and held puts and patches came back right.
- **Remembered filters, held puts and rules** behaved the same after a restore from three partitions into one and two. So did the first two after an export and an import.
- Ten dry runs and refused guards of 40,000 listings left no files behind.
- One of these scripts found that [a codebook was trained from a stale snapshot](bugs/codebook-trained-from-behind.md).

## Slow nodes

On `fa983ebb`, clients that follow readiness sent 100 searches, 25 `fresh` reads and 500 updates a second. **That is far below two thirds of peak,** and the nodes ran without the optimising compiler. Each fault was made once, for 25 s.
A p99 is *back* from the first second after which it is within twice the calm one. Those were 33 ms for acks and 6 ms for searches with one partition, and 124 and 22 ms with three. Failures are shares of the fault's 25 s and 5 s more, so halve them for a minute.

| slow | one partition: acks back after | failed `fresh` reads | three: acks back after | failed `fresh` reads |
| --- | --- | --- | --- | --- |
| The primary's CPU | 8 s | 0 | 0 s | 0 |
| Its syncs, 100 ms | 8 s* | 0 | 8 s* | 0 |
| Its syncs, 500 ms | 5 s* | 0 | 5 s* | 0 |
| Its link | **Never**; with small packets 5 s* and 10 s* | **21%; 8% and 24%** | 6 s* | **9%** |
| A builder's CPU | | | 0 s | 0 |
| Its syncs, 100 ms | | | 8 s* | 0.1% |
| Its syncs, 500 ms | | | 15 s* | **2.9%** |
| Its link | | | 14 s* | **4%** |
| A standby's CPU | 5 s | 0 | 0 s | 0 |
| Its syncs, either | 0 s | 0 | 0 s | 0 |
| Its link | 0 s | 1.3% | 0 s | 0.4% |
| A replica's CPU or syncs | 0 s | 0 | | |
| Its link | 0 s | 0.9% | | |

A star means that the role moved. A node that is short of CPU shares one core with 16 busy loops, and no such leader handed over. A slow link drops what is over 100 KB a second, which is less than the writes need.

No search failed and their p99 never left, with three exceptions. In the second run with small packets, 1.1% failed and the p99 took 6 s.
With three partitions it stayed at 52 and 84 ms while the primary or a standby was short of CPU. That fault also takes one of the other eleven nodes' seven cores, so the cause is not known.

**The "never"** was 25 s without an acknowledged write, in which four handovers failed. Loopback's packets have up to 64 KB, so that link lost most large messages and passed a few.
It recurred in four tries of four on `75a96814`, and is [a known issue](bugs/policed-primary-keeps-role.md).

## What failed, and leads

- To look for more code that reads the clock twice, a copy of the simulator's loop let its clocks jump within tasks. In under six minutes on starved cores no node ended by itself. That shows little: the seeds were not counted, and it was not shown to catch the known case.
  Its failures were early expiries, which a fast clock explains, and four of "the formats have not risen", which were not looked into.
- Three clusters and a checker at once on seven cores starved them all. That wasted a probe, and is also what showed the exit.
- The old checker excused any write that a jump of seq left out. It now requires a forced recovery.
