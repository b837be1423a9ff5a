# A page that was served as its lease ended did not renew it

**Found by** the tester of the core, a model.

**How it showed.** With no fault, a second page got 200 about 1.2 s after the lease had run out. The third, a second later, got 410 on every node.

**Cause.** A use reaches the primary some heartbeats later, and it could log the reclaim meanwhile. A spare second protected uses inside the lease, but nodes served through that second too, so it only moved the race.

**Fix.** That second became a step of its own. When the lease runs out, pulses carry the position before which states are *closing*, and no node begins a read of those. The primary reclaims only what has been closing for a whole second,
by which time every read that began earlier has been reported. Such a report opens the states again. A read that finds its snapshot closing waits for either outcome, for up to 2 s whatever its `wait_ms`.

| rejected | why |
| --- | --- |
| Answer 410 while closing | A use on another node may be on its way, and 410 is final. |
| Answer `too_stale` while closing | A client that has just been served would see errors for some tenths of a second. |
| Judge by the node's own last use | Pages behind a load balancer would wait for the primary on every node that they come to. |

**Test.** `PinsTest.aPageReadAsTheLeaseEndsEitherRenewsItOrIsToldThatItHasExpired` reads at every 50 ms around the end, below a relay, and failed before. Its first form passed without the fix: it wrote the same listing
under the same key in each round, and so read one long-expired snapshot.

**Cost.** Reads in the second after the lease, which used to be served, wait and get 410. Pulses have one more optional member. Below a relay of an earlier release the race remains until that is upgraded.

**What it rests on.** The news must go down and the report come up within the second. A node that is cut off hears of no closing, and its uses count only if it is back before the reclaim.
Waiting for such a node would let it hold the others' disks, which the leases are there to prevent.
