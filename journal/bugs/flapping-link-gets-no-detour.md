# A flapping link gets no detour

Found by the model that tested [the fixes for failed links](../failed-links.md). 0.4.0 is no better.

**How it showed.** With the link from the primary to a builder down for 1.8 s and up for 0.3 s, 72 writes were saved, against 345 under a lasting cut.

**Two causes.**
- `Reachability` forgot a failure as soon as one large message crossed.
- The transport reported a connection only when it gave it up, after 2 s. TCP got everything across in each 0.3 s, so in a run of 40 s nothing was ever reported.

**The fix.** The transport now reports after 1 s, and still gives up after 2 s. A link that needed a detour, and fails again within a minute of being trusted, is put on trial:
it keeps its detour until large messages have crossed for 15 s without a gap. A link that passes and fails again gets twice the trial, up to 2 minutes.
`trouble` says "has a flapping link to". `can_lose_nodes` counts the link only while it is down.

**Tests.** Three of `SickLinkTest`, whose names begin with `aLinkThat`, and `PeerNetworkTest`'s of large packets, which now expects both reports. The random runs have `FLAPPING_LINK`.
On real processes, in 40 s of that fault, one run each:

| | writes saved | the last that took over 0.5 s began at |
| --- | --- | --- |
| the trial alone | 70 | 39.6 s |
| with the early report | 462 | 2.1 s |

**Wrong guesses.**
- The first cause was found by reading, and taken for the only one. Its fix passed a scenario whose cuts lasted 5 s, and changed nothing on real processes.
- A connection that stuck during a fault may be reported after the link is back. Taking every such report for a relapse put sound links on trial, in five scenarios.
  So a trial is served only if the detour has answered 250 ms before the link.

**Costs.** A peer that stands still for 1 s is now pinged, where that took 2 s. A link on trial costs its pings and one more hop.
Gaps of about a second or less get no detour, and delay writes by their own length.
