# The old region said `never_applied` of a sale that the new one had applied

**Found by** a model that read the stated limits of 0.6.0, on real processes.

**How it showed.** A follower was forced and applied a sale. The old region came back behind a cut, and settled the sale's key as never applied. A client that believes that sells twice. The region also took writes before it had asked anyone.

**Cause.** `settle` knew only its own cluster's losses.

**Fix.** It vouches only under [a lease from every known follower](../who-may-write.md). A primary that has just started or woken asks them before its first write.

**Tests.** `SilentFollowerTest`, with six weakenings, and `requests.pml`.

**Cost.** A follower that is gone for good must be removed with `tessera remove --cluster`. A restart with a silent follower holds writes for up to 3 s.
