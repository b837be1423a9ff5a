# A late report to a restarted primary stopped all writes

`partitions --seed 1960` never recovered. The builder had published round 6, but the primary's `BuilderLink` kept a report of round 4 for good, and so closed the window.
The link took only a report with a higher id than the last. The primary had restarted while messages were reordered, so we infer that an answer to its earlier run had set that id too high.
The link now takes no id above its own last question's. Our first guesses, a builder that would not publish and a delayed link, were wrong. 

`EarlierRunTest` now sends such an answer, and `REPORT_TO_AN_EARLIER_RUN` confirms the inference. Every other comparison of ids by size was read, and none has the fault:

| where | why it is safe |
| --- | --- |
| `VouchLink`, `Replica`, `Uplink` | The answer is first looked up in this run's `SentTimes`. |
| `WriteForwarder`, `LatestTokenQueries` | The id must be one that is open, or lie between two such. |
| `Children` | Sessions are compared only within one incarnation of the child. |
| `PinHorizon` | Ids are compared only within one epoch, which one run leads. |
| `gather.Peer` | The id never leaves the process. |
