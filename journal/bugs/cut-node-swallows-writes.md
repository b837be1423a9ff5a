# With one link down, a ready node failed every write

`cut-node-swallows-writes`. **Found by** a model tester of faults. A standby that could not reach the primary followed the other standby, served fresh reads and stayed ready. Each write through it hung for 10 s and got `outcome_unknown`.

**Cause.** A node judged the primary by heartbeats, which also come through relays, but sent writes only by its own link.

| option | verdict |
| --- | --- |
| Refuse at once, and leave the rotation | Gives up a node that serves searches well. A fault of the primary's links could take every replica out. Not built. |
| Always send writes up the tree | Up to two more hops and copies for every write, for a rare fault. Not built. |
| Have every node probe the primary all the time | The tree exists to spare the primary that. Not built. |
| **Relay through the parent while the link is silent** | Chosen. |

`PrimaryRoute` expects word from the primary after sending it a write, or after leaving it for another parent. It probes after 200 ms, and relays after 2 s, until it hears from the primary itself.
The parent's `WriteRelay` takes the write as one of its own clients', under its own budgets, and passes each question about the client back. So a relayed write is as safe from being late as any other.

**What is left.** Writes that were sent in those 2 s still wait 10 s. Sending them again could apply one without a key twice. A node deep in the tree finds out only by its first write.

**Tests.** `CutLinkTest`, which fails without the relay. In the tester's script 5 of 5 writes failed before, and 0 of 5 after.
