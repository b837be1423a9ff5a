# The clients and old snapshots of 0.7.0 (`1cafd7f2`)

A model tested the three clients and reads of old snapshots on real processes, for 25 minutes on four crowded cores. No timing was judged.

## Finds

- **opaque-value-widens-write (loss).** JavaScript and Java send an object with only private fields as `{}`, which for a number means any value. An `if` then passes, and a delete by filter takes too much. It takes a caller's slip.
- **lone-old-node-stops-connect (outage).** After a forced promotion, one old node that returns without a primary stops new clients that have seeds in both regions. It showed 2 of 2 times in Python.
- **pages-cut-export (outage).** With 96 or 192 MiB of index memory, a few shoppers' later pages make every node give up a slow export's snapshot, though the disk has room. It showed 3 of 3 times, and the export was whole without the shoppers.

## What held

- **The record.** Java, Python (forked) and JavaScript ran for 150 s, directly and behind the shipped HAProxy and nginx files, through 9 kills and pauses of nodes and pauses of the proxies. All 9,635 confirmed batches were applied once, and the 11 that were called not applied were absent. There were 80 doubts. The 9,646 reads in sessions and 635 exports had the right counts. The nodes' own addresses were reachable, so the Java client could go round the proxies.
- **Numbers.** 27 long or odd numbers kept their values through a read and a put in each client. Batches over the limit got 413 in Python and JavaScript.
- **Forks.** None of 720 children hung when they were forked over TLS beside the client's background work.
- **Old snapshots.** Two runs of about 200 s had 32 and 96 MiB, 5.5 million puts, patches and deletes, 8 kills, and in one run full disks. All 230 answers equalled a model's: exports, cursors, counts, gets, sorts and changes. Two were whole slow exports. Seven other slow exports ended with `snapshot_expired`, as did about 500 reads, many of snapshots that had long been given up.
- **A far follower.** With a round trip of 700 ms, the three commands and the three clients worked.
- **A deposed region.** Python connected past one with one or two partitions, and past a deposed node that restarted alone.

## Leads that had no time

- While a starved old region was starting, a Java client with seeds in both regions connected, and its put was of unknown outcome after 60 s. It may have joined the old region because the new one answered late. This was seen once.
- In JavaScript, `version: undefined` beside `delete_where` is dropped, so the delete would no longer spare newer listings. Only a dry run showed that it is accepted.
- `pages-cut-export` was not tried at the advised budget. The comparison with 0.6.0 did not finish.
- Not tried: the sink, slow links for uploads, kills of the proxies, sessions after a forced recovery, old snapshots with partitions, and merges large enough to be sure that they spill.
