# Three small costs of feeds: relisting, a wait, and system calls

All figures are from a primary, a standby and the client on 4 shared cores of a crowded machine.

## A relisting is no first load

**Problem.** 30,000 new listings a second counted as a first load, whose merges wait for 32 parts. A large seller who relists puts back that many, while shoppers search.

| rule | fails for |
| --- | --- |
| Count only growth past the highest number of listings so far | A new large seller; and a load after everything was deleted |
| Require the catalogue to grow by half | A first load whose primary changes, since the successor starts from what is there |
| **Require four new listings for each that is replaced, patched or deleted** | A relisting on a cluster with next to no other writes |

One run of each: 600,000 listings, `relist` at 14,000 updates a second, and the threshold scaled down to 5,000. The second also had the shorter wait below.

| | before | after |
| --- | --- | --- |
| Segments, mean | 40 | 19 |
| Bytes shipped for an update | 679 | 740 |
| Acknowledged, p99 ms | 80 | 41 |
| Searchable, worst ms | 185 | 65 |

The further bytes are the merges that had been put off. This does nothing for a full link, which merges still cannot see.

## The wait after a silence

**Problem.** A write that follows 150 ms of silence [waits one and a half round trips](bugs/late-on-far-link.md). The kernel's smoothed round trip counts the client's delayed acknowledgements, and reads 16 ms on loopback. So 7 to 82% of requests waited 24 ms.

The least round trip has no such error, but leaves out queues, so a late request on a congested far link could be applied again. `d56e93f9` took the smoothed figure, up to eight times the least.
A link of 20 ms is then treated as before until its queues add 140 ms. A near link whose queues add more than seven times its round trip is covered only by the fixed 2 ms. No test with a delaying link was run again.

**It was taken out.** On such a link a late put could bring back a deleted listing, and the two figures cannot tell a queue from a delayed acknowledgement. So a write after a silence still waits.

## Single writes through other nodes

**Problem.** With one listing a request, the primary spent 57 to 66 µs on a write that it took itself, and about 40 on one that a standby forwarded. Of those 40, 37% were in the threads that read and write the peers' sockets, with one system call for each message.

A message that holds many writes would also save their envelopes, but is a new format, and the simulator's scripts pick out single ones. So the frames stay as they are, and a busy connection sends them once a millisecond. A lone write does not wait.

| primary's µs a write, less the compiler; by turns | each flushed | flushed together |
| --- | --- | --- |
| 500 connections, about 18,000 a second | 43, 40, 37 | 35, 33, 36 |
| 60 connections, about 2,800 a second | 114, 101 | 116, 94 |

That is about an eighth, and less than I had guessed from the profile. The median time to an answer did not change. At 35 µs, 60,000 single writes would take the primary about two cores, which was not run.
