# Faults on real processes

The simulator runs the shipping protocol, but not TCP, ZooKeeper, memory-mapped files or the JVM's start-up. We wanted
one command that does real harm to a real cluster, with no hook in the product, and that cannot pass by doing nothing.
[Fault runs](runs/fault-runs.md) has the result and the figures.

## Cutting one process off when all share an address

| option | outcome |
| --- | --- |
| TCP proxies in the driver | Reasoned, not built. It needs no root, but a proxy acknowledges what it then drops, so TCP never backs off or times out as it would. It also cannot tell who is calling, nor easily come between coordinators. |
| A namespace for each server, on a bridge | Reasoned, not built. The servers would need other addresses, and so `--insecure`, and `cluster up` could not start them. |
| One private namespace, with nftables on its loopback | Chosen. |

The receiver is known by its port, but every sender is 127.0.0.1. So each server runs under a group id of its own, and
a rule copies that into the mark of each connection that it opens. Clients' connections have no mark, so a node that is
cut off stays within their reach, which is the only way to catch it serving stale data. The namespace also lets many
clusters run side by side, and takes its rules and mounts with it however the run ends.

The test kernel had neither netem nor tc's `fw` classifier. It had HTB, and nftables can put a packet in an HTB class
directly. A slow link is therefore a narrow pipe with a long queue, and not a fixed delay.

"One-way" turned out to be two faults. Dropping packets one way stalls a TCP connection both ways. Nodes send only on
connections that they opened, so blocking *connections* one way is what leaves a node able to speak but not to hear.
Both are played.

## Making a fault bite

Each script ends by showing evidence, and several did not bite as first thought out.

- A node frees space by itself when its disk runs short, so the filler keeps taking whatever comes free.
- Coordinators write nothing while all is well, so neither a full disk nor an old one touches them. Those scripts hand
  the primary over to make them write. That is why `full-disk:coordinator` shows new epochs and a write gap.
- A takeover, or the copy of a 5 MiB merge, is over in a fraction of a second. Polling the logs or the directory every
  millisecond was quick enough for all 40 such faults, and each checks afterwards that it was in time.
- A flipped byte is often merged away unread: 8 of 50 were. Those are played again.
- One byte in 20 MiB is seldom in any search's answer. The first runs showed no wrong answer. We then asked the
  victim for an export after each flip, and a run of 12 live flips served the damage in three exports.

## What the runs found

| finding | how it showed | outcome |
| --- | --- | --- |
| Damage was served. A block was verified at its first use and trusted afterwards. On a primary, a patch would have copied the bad byte to every node under a good checksum (reasoned, not seen). | `EXACT_EXPORT`, with a garbled listing | Each stored listing now has a CRC32C that every read checks. Checking its 16 KiB block each time would read some 40 times the bytes. Postings and columns are still trusted until the scrub; the fault model says so. |
| An export on a node that gave up its log ended in `snapshot_expired`, which is final, though every other node had the snapshot. | `PIN`, 11 s early | The server pins again and says `too_stale`. |
| A new primary was deposed by its own standby before it had first vouched. | A 5.1 s write gap, and 22 reads refused | Silence is counted afresh when the group changes. |
| When a relay had just been copied, its healthy child copied from it too, though the primary still had the log that the child needed. | 1 to 3 reads refused by the child | A child first looks for a parent that has its next record. In 8 more such copies, no child copied or refused a read. |
| With seven cold JVMs starved of CPU, a restart of everything went through four epochs before it settled. | One healing of 53 s, against a median of 19 s | Not changed. No promise broke. |

We expected a clock that jumps an hour to expire pins and idempotency keys, since freshness counts such a jump as time
that has passed. It did not: only freshness reads that clock.

## Mistakes in the measuring

- "Time until the next acknowledgement" would be near zero whenever one was already on its way at the strike. The write
  gap is the longest silence between acknowledgements until the cluster is whole.
- Some faults that touch no write showed one that waited 6 s. Those batches were still timing out on the *previous*
  fault's victim. Only batches first sent from 0.5 s before the strike now count.
- Bringing back the oldest cursor after every fault renewed its lease each time, and a cluster of 50,000 listings grew
  to 6.5 GiB. The product was right. Only the oldest *key* is brought back now.
- With every core taken, the write gap after killing the primary ran from 0.5 to 2.8 s. Restarted servers shared the
  driver's scheduling group, and so one share of the machine. We dropped that run after four kills, and measured the
  rows that have a target in milliseconds again on a calmer machine, and gave that group a higher priority. `none` is there to show what noise is left.

## Overload keeps no history

The oracle holds about a GiB for each million updates, and half an hour of overload made 27 million. So that run
counts answers, and checks that the epoch stayed and that each acknowledged batch took exactly one seq.

## The flip that got through

Twenty runs of every fault, on quiet machines, gave one violation in 1,240 faults. A byte was flipped in a segment under a running
standby, and an export from that node, a few milliseconds later, had a wrong listing at place 5,428. The listing's own checksum was
sound, so we take it that the byte lay in the rank column: verified long before, and trusted since.

A merge already reads through a second view of each segment that trusts nothing. An export now does too. A test that flips each byte of
a verified segment fails without that, and passes with it.

Searches still trust a verified block. Checking anew for each search would mean a checksum over every block that it touches, which we
estimate, without having measured it, at several times the search's own cost. Forgetting what was verified every few seconds would
narrow the gap but not close it. What might close it cheaply is to forget only when the kernel has read pages back from the disk,
since that is how real damage gets in. That was not built: [verified copies](verified-copies.md) closed the gap instead.

## Twenty runs on the finished product

At `7374211` no run broke one of the five promises, but four of the twenty stopped, for three reasons. CI's short set and 100,000
simulated seeds had met none of them: each needs two faults in a row, or code that the simulator replaces.

| seen | cause | fix |
| --- | --- | --- |
| Twice, a coordinator looked for a quorum for ever, half a minute after its disk had been full. | We believed that ZooKeeper exits when its log fails. It sometimes rejoins instead, and its log later held a length of -1,340,338,903. We think that the failed buffer was written a second time. | A failure of the log ends the process, as it does a node's. |
| A node died of SIGBUS, in a checksum over an old log file, on a full disk. | It had just been given an old disk, by `cp -a`, which turns pages of zeros into holes. On tmpfs, reading a hole through a mapping takes a page. That is inferred from the address; we did not find the page. | The scrub reads with system calls. |
| A right `if_since` got 400. | The request had waited in a paused primary's socket. It woke, and judged by rules that its successor had replaced. We had made a *success* wait for a commit, for this very reason, and had not thought of a refusal. | A refusal waits for a commit too. |

The first two were fixed by `c2455d2`, whose twenty runs passed. The third is rare, and was fixed after those.

**The long pause failed, and the test was wrong.** The fullest disk peaked at 259, 276 and 336 MiB, against a limit of 25% growth. At the
end it held 75 s of log, as it should, so the paused relay pinned nothing. But under this workload the catalogue grows by more than
half in ten minutes. The test now holds two figures to the same 25%: the live segments'
bytes per listing, and the rest of the disk. Our first replacement had only the second, and its reviewer saw that stalled merges would pass it.

The rest still rose by a fifth in the last third, so we watched a pause of 15 minutes. The catalogue went from 55,000 listings to 133,000, and the
snapshots kept from 44 s of them to 88 s. What is kept thus follows the catalogue, as the run's own exports would if they take longer over
it, and not the pause, which had lasted ten times as long.

**Power loss** was first run at `daf0559`: ten faults on six machines, among them all six at once, with no violation in 24,304 batches.
The independent check has since repeated it.
