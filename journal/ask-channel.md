# The channel for asks

A row of 16 nodes is to answer 12,500 searches a second. Each node then answers 12,500 asks a second, and sends as many.
At 71% of 8 cores it has 450 µs for each, most of which the search itself needs.

## Why not messages

We did not measure asks as messages, because reading that code ruled it out. A message passes both nodes' loops, which one large record has stalled for 1.2 s.
It is flushed alone, and its reply takes another connection. The threads that receive it also decode log records of up to 1 MiB.

A port of its own would have been simplest, but every firewall rule and `--advertise-peer` would need a twin. So a connection for asks begins with one byte before its TLS,
and `PortSwitch` moves it to other threads. Heavy searches and exports have a second connection and thread, since one of their replies can have 80 MB.

## What an ask costs

`experiments/AskCost.java` gives one node that load from 15 others, with TLS, asks of 200 bytes, replies of 3,000 and no searching.
The figures are that node's thread CPU for one ask answered and one sent. They are the last three 3-second spans of runs made by turns,
on 4 cores of a 32-core machine at a load of about 65. On loopback the sender also pays for the receiver's TCP.

| I/O threads, workers | rest after each turn | I/O, µs | workers, µs | all, µs | a wave's median, ms |
| --- | --- | --- | --- | --- | --- |
| 2, 8 (as first written, `55ae88ea`) | none | 62 to 65 | 19 to 21 | 83 to 88 | 0.5 to 0.9 |
| 2, 8 | 200 µs | 45 to 53 | 15 to 19 | 61 to 73 | 0.8 to 1.0 |
| 2, 8 | 500 µs | 39 to 45 | 17 to 19 | 58 to 66 | 1.4 to 1.6 |
| 1, 4 | none | 46 | 13 to 14 | 60 to 61 | 0.4 |
| 1, 4 | 200 µs | 34 to 36 | 12 | **47 to 50** | 0.9 |

We had expected coalescing to make asks cheap. It can do little: each connection carries only 780 asks a second, so a write seldom has two.
In a profile of the I/O threads, `write` took 31%, `epoll_wait` 14%, `read` 9%, waking workers 6% and TLS 13%. So the floor is two writes, two reads and TLS, about half of the first row's I/O.
Much of the rest was sleeping and waking.

We chose one I/O thread for each 8 cores, with the rest of 200 µs (`PacedLoop`). Either change alone saves about a quarter. That thread is about 42% busy at the target.
A node of 8 cores has 8 workers where the last row has 4, so expect a few µs more.

## One queue

Asks wait in one `ReadQueue` for the node, on the strength of a queueing model that gave a p99 of 9 ms against 27 ms with a queue for each thread. We did not build the other.
The price is the workers' column above, which searching on the I/O threads would save.
