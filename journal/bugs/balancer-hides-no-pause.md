# Behind a balancer, one paused node failed reads and writes

**Found by** the second clients tester, a model. With only HAProxy in reach and one standby paused, a get threw after 15 s, and a put at its timeout.

**Cause.** A call never chose an address on which it had a try open, and there was no other.

**Fix.** An address that the cluster does not list may be a balancer's, and takes up to three tries of a call at once.

**Test.** `LinksTest.aBalancerIsAskedAgainWhileATryHangsBehindIt`.

**Cost.** A very slow search may run up to three times behind one address. Not measured.
