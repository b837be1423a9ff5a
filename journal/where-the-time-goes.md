# Where the time goes at full size

## The questions that one machine leaves

One machine holds 38M listings, and 16 partitions saturate its cores. The one run at 400M (`runs/four-hundred-million.md`) traced nothing:
an ask took under 1 ms and a search 41, and we guessed at the rest. Before the executor and the partitions are redesigned, we want to know, at 400M:

1. How far are the load, an acknowledgement and a real page from what the machines could do?
2. In a round and in a search, when have half, 90% and all of the partitions answered?
3. Until then, are the machines computing, sending, on disk or waiting?
4. Are the last ones last because of their machine, their work, or a queue?

The smallest cluster that holds 400M with a standby for each partition has 24 partitions and two rows: 54 machines of 8 cores with the drivers.

## Method

The build is 0.5.0 (`ddf90802`) with `experiments/where-time-goes/trace.patch`. The patch records every round and vote, and one wave of asks in eight.
Each reply to an ask carries how long it was queued, how long it took and how much of that was on a core. We did not measure what the patch costs.
`sample_host.py` read each machine's counters every five seconds, and `summarise.py` made the figures. `experiments/on-hosts.sh` started the nodes and three drivers.

It ran once, for 30 minutes and 220 core-hours. The machines are virtual, on shared hosts, and their traffic passes a tunnel that takes about half a core of each.
A TCP handshake took 1.8 ms at the median, and a sync of the log 0.9 ms. A disk took 1.4 to 2.3 GB/s. The primary's machine sent 288 MB/s, in one trial of 4 s.
Every step after the load had 60,000 updates a second and two exports. Pages are the `shop` workload, and plain searches `market`.

## The table

A *wave* is a search's first ask of all 24 partitions. A *round* is one commit across them. Shares are of a builder's 8 cores, over the whole phase.

| phase | took | the limit | half, 90% and all of the machines had finished | up to the 90% | why the last were last |
| --- | --- | --- | --- | --- | --- |
| Loading 400M | 882 s | 810 s through one primary's link; 95 s of the builders' cores | 884, 884 and 885 s, give or take the 5 s between samples. Rounds keep them in step. | Computing 16%, sending 7%, on disk 0.4%, taken by the host 6%, **waiting for the next round 72%** | No tail of its own: see the next row |
| One round of the load | 119 ms; slowest 1% 363 | 26 ms | 56, 85 and 117 ms | A vote of 53 ms: computing 24, waiting for the standby 29 | Slower machines. Four partitions were last in 57% of the rounds, and each had a machine that lost 0.8 to 2.1 cores to its host. |
| An acknowledgement, beside 1,500 pages/s | 137 ms; slowest 1% 338 | 13 ms | Its round: 15, 33 and 59 ms | A vote of 14 ms: computing 4.3, waiting for the standby 9.7, of which 1.5 is a sync. It first waits out the round before. | **One machine.** The builder that lost 3.1 cores was last in 56% of the rounds. |
| A page, at 1,500/s | 27 ms; slowest 1% 100 | 4 ms | Its wave: 5.4, 9.9 and 19 ms | An ask of 6.9 ms: computing 2.1, in transit 4.5, queued 0.1, off a core 0.1. Machines were 44% busy. | Transit 11.7 ms, a late second try 3.0, a queue 2.2, and only 2.8 of computing. One partition's two machines were last in 40%. |
| A page, at 3,000/s (0.9% refused) | 98 ms; slowest 1% 650 | 4 ms | 9.1, 29 and 71 ms | 12.2 ms: computing 2.1, in transit 7.1, queued 2.4, off a core 0.5. Machines were 66% busy. | **A queue of 51 ms.** One partition's two machines, which lost 1.1 and 1.9 cores, were last in 43%. |
| Pages, offered 5,400/s | **3,420/s** answered, or 8.9 for each core | 160,000/s, estimated | 12, 43 and 88 ms | Computing 64%, sending 9%, on disk 0.1%, taken by the host 6%, idle 21% | A queue of 69 ms. The slowest partition sets the rate, so a fifth of the others' cores idle. |
| A plain search, at 16,600/s | 35 ms; slowest 1% 130 | 4 ms | 6.4, 14 and 28 ms | 8.0 ms: computing 0.3, **in transit 7.1**, queued 0.5 | Transit 20 ms, a queue 6.8, a late second try 4.4 |

The times at which machines had finished are medians over rounds or waves, and the parts of an ask or a vote are means.
"Sending" is the machine's busy time outside the node's process, which is mostly the tunnel. "In transit" is what is left of an ask's time, so it includes both ends' network threads.
27% of pages needed a later wave, which took 12 ms at the median.

No answer was wrong: 8,492 were checked in full and 189,673 listings were read back, up to the end of the step at 1,500 pages a second.
In the later steps 1.3M answers were checked for duplicates, order and filters only, since I stopped the first driver before it had finished its own check.

### How the limits were counted

- **The load.** Every listing passes the primary, which sent 583 bytes for each: 233 GB, at 288 MB/s. Another machine once carried 360 MB/s, which gives 650 s.
  If listings went straight to their builders, parsing, building and merging would bound it: 18,200 core-seconds over 192 cores. A node's 40 GB of disk writes take 21 s.
- **A round of the load** is a vote's 24 ms of work and one round trip, with no wait for the standby.
- **An acknowledgement** has four round trips in sequence (client, builder, its standby, the primary's standby), two syncs and 3.7 ms of work.
- **A search's time** is two round trips and an ask at the floor.
- **The rate of pages** is an estimate, and too kind. A page's floor in one index of 4M is about 160 µs. Each partition repeats its look-ups (34 µs) and costs an ask (60 µs).
  That is 2.4 ms for 24, over 384 cores. It assumes that longer lists cost nothing, which nobody has achieved.

## What it says

1. **Pages are bound by computing, and are 47 times from that floor.** A page's first wave takes 52 ms of CPU, or 2.2 ms in each partition of 16.7M.
   The earlier estimate, from copied segments with no writes, was 15 ms. Plain searches take 6.7.
2. **A quarter of the pages take 71% of that CPU,** and a tenth 41%. The median page takes 21 ms, and the costliest 1% over 320.
   So the work that grows with a partition, on the hard queries, matters far more at this size than the fixed cost of an ask. At 4M the profile is flat, and hides this.
3. **Half of each request's time is its tail.** From the 90% to the last is 48% of a wave and 44% of a round, at moderate load.
   The last ask does hardly more work than the others (2.8 ms against 2.1). It is on a machine that is short of cores.
   The same ask's CPU differs only from 0.8 to 1.3 times between machines, so what counts is the time that the host takes away.
4. **A slow builder is never replaced.** For partition 15 the standby lost less than half as much as the builder. Partition 7's lost nothing, beside a builder that lost two cores.
5. **The load waits.** It is within 1.1 to 1.4 times of the primary's link, while the builders idle. We cannot tell from this run whether the link or the single round at a time binds first:
   rounds ran back to back for 95% of the time.
6. **Disks and the collector are not in the way.** Disks were under 5% busy. The collector paused each node for 0.3% of the time, 8 ms at the median, though once for 206.

So the order of work is: less work for the hard pages of a large partition, then fewer partitions, and then moving roles and asks off slow machines.
On these machines a p99 of 20 ms is out of reach for any design that waits for 24 replies, since the last one's transit alone takes 12 ms on average.

## Wrong guesses

- I expected the slowest 1% of waves to be the costly queries. Their last ask computed for 12 ms of 71 at moderate load, and for 4 of 217 near the top rate.
- The earlier run put a search's 41 ms down to the slowest round trip. That holds for plain searches. For pages near the top rate it is a queue.
- I let the first driver check 5,536 pages by the oracle while 54 machines idled. That took four minutes, and 30 of the core-hours.
