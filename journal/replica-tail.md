# What a replica does beside its searches

## The problem

A replica of 0.5.0 never held a p99 of 20 ms at 70% of its flat-out rate. And once [the engine](page-executor.md) is quicker, all else that a replica does is half of its CPU.

## How it was measured

One standby on four cores held 4M listings of a real shop's workload under up to 60,000 updates a second. The primary and the driver shared four others. The driver printed each second's latencies beside each thread's time,
and async-profiler sampled the replica. It checked answers against the primary's throughout, and none was wrong.

The machine was an Intel guest at a load of 20 to 70 on 32 cores, and its host took a third of its time. The same search cost 850 or 1,200 µs, minutes apart. **So trust shares of a profile and counts, and no latency.**

## Where the time went

Flat out for 45 s through a large merge, at 3,840 searches a second, before any of this:

| | % of the replica | the floor |
| --- | --- | --- |
| The engine | 70.5 | |
| Parsing JSON, and the search from it | 4.7 | About 1, if its code were in the cache. It runs once between two searches, which evict it. |
| Sending the answer | 3.7 | The same. Nine tenths is one `write`, which over loopback also receives the packet and wakes the client. |
| The rest of HTTP | 4.9 | |
| Rebuilding, writing, loading and warming merges' files | 5.6 | 1.2 of it is the kernel clearing new pages, and 1.3 is warming. |
| Replay, and the loop's other work | 3.5 | Patches take 1.1, or 0.9 µs each. |
| Receiving and sending frames | 2.8 | Mostly waking threads, 1,000 times a second |
| Checkpoints and unmapping | 1.8 | |
| Compiler, collector, syncs and the disk's pool | 2.1 | |

In an open loop at 70% of that rate, 7.9% of the searches were late and 2.9% refused. Background threads took 0.3 cores in a quiet second, and 1.0 while a large merge arrived.

## What each change gave
