# A new client failed behind a balancer

**Found by** models: a tester of the clients, and one that read the code.

| how it showed | cause | fix |
| --- | --- | --- |
| With one of three nodes paused behind nginx, one `connect` in four threw after 15 s. | Discovery asked each address once. | It asks again as any read does, and gives up after three failures for each address. |
| With twelve nodes' own addresses firewalled, a new client's first export took 16 s, 17 s, or failed. | It waited 2 s for one listed address after another. | Once one that has never answered fails, an export prefers an address that has, and all the others get a health check. It took 3.8 to 4.6 s in three runs. |

**Tests.** Three in `BalancerTest`, which failed before. The first version of the one for health checks had three nodes and passed without the fix, since each refresh of the list tries one node. It has 200 now.

**Cost.** `connect` takes three tries to fail. A client checks every node that it has not yet used when one of those fails.

**Not a bug.** A read through a balancer that answers others may wait 1 s for a paused node. [The manual](../manual-0.5.0/client.md#failures) says so, and the read succeeds. That was judged by reading.
