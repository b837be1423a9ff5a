# A write that named the old cluster could apply in the new history

**Found by** a model testing followers, by reading. `ClusterIdGuardTest` then showed it.

**How it showed.** `Tessera-Cluster` was checked when a request's head arrived. If a forced promotion came before the end of its body, the batch was applied in a history that its client had not named. A sink's offsets could be raised there too, past writes that were lost.

**Cause.** The forwarder ties a write to the history in which it gets it, which is after the body.

**Fix.** The guard is asked again whenever the client is confirmed, which is after the forwarder has noted the history, and before offsets are raised. The request gets `unavailable`, and its repeat `wrong_cluster`. A write whose key was revoked meanwhile is refused too.

**Cost.** One more look at the key for each write.
