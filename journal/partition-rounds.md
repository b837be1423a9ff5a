# The primary's side of a write across partitions

**Problem.** A batch must be atomic across partitions, with its conditions, increments and key, and get the answer that one partition would give.
One primary sees every write, and a first load sends it 222,000 listings of 550 bytes a second. [The builder's side](partition-builder.md) has the protocol's records, and why a builder commits before it votes.

## Splitting

The primary reads a line only as far as its id. That is safe because the parser refuses a second `id` or a second operation: a valid line has the first id that is met, and an invalid one is refused alike by any partition.
Lines keep their numbers. Of several refusals the answer is the one that a single partition would meet first: any from parsing, and then the lowest line.
A builder checks each parsed id against its own partition, since a listing in the wrong one could later be there twice.

Some limits are of a whole batch: 10,000 lines, 100,000 values in filters, 32 lines with a filter. Where one could be broken, or a line has no readable id, the primary parses the batch whole.
Limits of heap and work hold in each partition, so a partitioned cluster takes some batches that one partition calls `too_large`.

Four partitions took keyed batches of 1,000 `market` listings, which they already held, at 89,000 to 95,000 a second. The primary's process used **4.0, 4.1 and 4.2 µs a listing**, so a first load needs about one of its cores.
Splitting was 9% of its samples outside the compiler, and the key's SHA-256 8%. The rest was mostly sockets and the loop.

## Passes

A partition cannot know that another refuses a batch. So each pass supposes the refusals of the last, until they agree.

| option | what it costs | chosen |
| --- | --- | --- |
| Always prepare in the first pass | One refused checkout has every partition build and log its whole share twice | Only for rounds with no `if` or `add` across partitions |
| Always judge first | A round trip and a second look-up for every feed | Only for the others |
| Suppose every refusal | A further pass for a batch in one partition, whose builder already knows | No: such a batch is never supposed |
| Judge until two passes agree, and then prepare | Three passes for any refusal | No: if no later batch shares a listing with one in doubt, the second pass prepares |

Safety rests on none of these guesses. A round is decided only if every vote is prepared, and each batch was applied in all its partitions or in none.
After 8 passes, or 2 and 30 ms, the unsettled batches wait for the next round. `RoundPassesTest` compares 26,300 flash sales with judging in turn.

**A wrong guess.** I took it to be enough that no batch passes a held one with which it shares a listing or a key. The simulator's check of the order of writes is stricter, as is the queue's own rule, and failed 18 of 200 seeds.
A batch that has been passed must now have its client seen again (`QueuePlace`).

## Lost messages and silent builders

A timeout cannot tell a lost proposal from 32 MB on a slow link, and sending those again makes it worse. So a question follows the proposal on the same connection, and its answer shows whether the proposal arrived.
A second question, on the connection for small messages, shows that the builder lives.

A builder that is silent for 250 ms is set aside, and its batches wait for 4 s at most. A large batch may itself stop a builder's loop for that long, and would then be given up for ever. So the patience doubles each time for the same batch.
In `PartitionedWritesIT`, with 12 nodes on 4 crowded cores, writes were back 1.7 s after a builder was killed, 1.1 s after the primary was, and 1.1 s after both were (one run).

## Sending lines ahead

One round is open at a time, so at first the primary's link and the builders' parsers stood idle while a round was built and committed.
Overlapping rounds would mend that, but needs a new model. Sending a large batch's lines when it is queued changes no rule: they only fill the builder's cache of parsed lines, and a proposal whose lines are missing is sent again whole.

Two partitions and the client shared 4 cores, and the two builds took turns of 6 s. The client put the same 60,000 listings again, 1,000 a request, so little was built. The capped link has room for 108,000 a second.

| thousands of listings a second | with the proposal | ahead |
| --- | --- | --- |
| Loopback, 7 requests at once, while the compiler was still at work | 88, 94, 129 | 95, 123, 126 |
| The primary's link at 60 MB/s, 7 at once | 68, 76, 56 | 91, 80, 69 |
| The same, 14 at once | 71, 75 | **98, 99** |

## The price of a round

Two rows and the driver shared one machine of 32 cores. It had 4M `market` listings and 60,000 steady updates a second, measured for 20 s after 70 s, with no shoppers. No run had a wrong answer.

| partitions | nodes | acknowledged, p99 ms | searchable, p99 ms | first load from cold, thousands a second | CPU-s of the whole run |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 | 69, 67, 63 | 71, 70, 71 | 80, 115, 126 | 1,063, 1,014, 934 |
| 4 | 10 | 88, 79 | 111, 95 | 124, 163 | 2,269, 2,133 |
| 16 | 34 | 640, of the 79% that were taken | | | 5,228, with the machine saturated |

So a round adds 10 to 25 ms at p99, and four partitions meet the target of 100 ms. Rounds therefore do not overlap, which was [weighed again](overlapping-rounds.md) on separate machines. **Sixteen partitions, and the load of 222,000 a second, are not shown**: they need separate machines.

To see what a node costs, two partitions were given the 3,750 updates a second that each of sixteen would get, and the threads' CPU was read for four minutes (one run, on 4 crowded cores).

| | a builder | its standby |
| --- | --- | --- |
| The compiler, CPU-s in all, and not finished | 49, 53 | 32, 31 |
| Cores in the last 45 s: the compiler | 0.12 | 0.04 |
| The driver's probes, which every partition must answer | 0.08 | 0.07 |
| The rest | 0.40 | 0.19 |
| What as many updates cost in one partition, at 60 and 12 µs | 0.23 | 0.05 |

Every node compiles the same code again, which for 34 nodes is some 1,400 CPU-s. What lasts is about 0.15 cores a node, or 2% of a machine of eight.
It is spread over the records, syncs and messages of 50 rounds a second, and no method stands out. Holding each `PUBLISH` for the next `PREPARE` might halve it, but would make writes searchable 20 ms later, and was not tried.

## Writes by filter

Such a batch has rounds of its own, and its filters go to every partition. A builder that must first draft or index defers it, and works beside the rounds with the code of a single primary (`BulkFlusher`).
The batch gets its next turn when no builder reports such work. A turn has two passes, and the second logs what the first made. Preparing at once would hand the file that was indexed ahead to the log, and lose it if another partition deferred.

Builders prepare only one such batch at a time, which the primary names. A builder has one right to index ahead, so two batches could each hold it in one partition and wait in the other.
The price is that a middling batch waits for a long one. Those that need a single turn pass both.

## What shows that it holds

`AnyPartitionsTest` gives the same random batches to 1, 3 and 16 partitions, and compares every answer and listing. It leaves out seqs, and which selected listing a filter's refusal names, since that depends on merges even in one partition.
`RoundRunnerTest` and `BulkRoundsTest` script the faults, and eleven weakenings of these rules fail under them.
The model's weakening in which a primary tries again after logging a round has no edit here: the next round's number is read from the log.
