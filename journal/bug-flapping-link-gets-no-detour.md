# A flapping link gets no detour

**Open, with no attempt yet.** Found by the model that tested [the fixes for failed links](failed-links.md). 0.4.0 is no better.

**How it shows.** With the link from the primary to a builder down for 1.8 s and up for 0.3 s, 72 writes were saved, against 345 under a lasting cut.

**Cause, by reading.** `Reachability` forgets a failure as soon as one large message crosses. A link that has failed again should have to work for a while first.
