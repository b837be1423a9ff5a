# The client took a balancer for one node

- **Found by** a model, the tester of clients and connectors, as `export-lost-behind-balancer`, `write-waits-behind-balancer` and three leads.
- **Showed,** where only the balancer could be reached: an export failed when one of nine nodes was killed, and a small write waited 20 s for a paused node.
- **Causes:** one node's failure made the balancer as suspect as the addresses behind the firewall, and an export tried all of those first, for 2 s each.
  Any answer through the balancer counted as a sign of life of the node that held a write.
- **Fix:** a suspect that has never answered ranks below one that has. Requests and exports share one rule, `Nodes.isRoundOver`, for going back to an address that they have tried.
  At an unlisted address a small write goes by its own silence, and a slow read may be hedged there.
- **Also:** an export's start gets twice as long after each round that timed out. The death of its first node starts `readTimeout` anew, even before a listing.
- **Tests:** `BalancerTest`, and two in `ExportStreamTest`. All failed before.
- **Rejected:** never suspecting an unlisted address. A dead seed, or the dead one of two balancers, would keep getting requests.
- **Left:** through a balancer that answers others, a read waits 1 s for a paused node once the budget of hedges is spent. Going by its own silence would triple every read of over 100 ms on a busy cluster.
- **Left:** an interrupted write keeps its deadline, so a proxy that hides the close may deliver it after later writes. This is by the code, and was not reproduced. A deadline that was sent cannot be
  taken back, and waiting it out would defeat the interrupt. The caller gets `OutcomeUnknownException`, and `repeat()` settles the batch.
