# A deposed region kept clients from connecting

**Found by** a model that tested the sink across promotions.

**How it showed.** A sink had both regions' addresses. After a forced promotion and the old region's return, its next restart wrote nothing, and its log said that the addresses belong to different clusters.

**Cause.** The heir has a new id, and `connect` refuses seeds of two ids, though one says that it is deposed.

**Fix.** All three clients pass over a node whose status has `deposed_after_seq`, and never take its id. With no other address, `connect` fails and says why.

**What failed.** The first fix for Java passed the suite and failed on real regions. It asked the other seeds after it had an id, so the deposed one answered 421 and not its status. The scripted node had ignored that header, and heeds it now.

**Test.** `ClientRoutingIT.butADeposedRegionAmongThemIsPassedOver` failed before.

**Cost.** Java asks its seeds for their status before it discovers, and not after. An old region that has not yet heard of its heir is still another cluster, and `connect` fails until it has.
