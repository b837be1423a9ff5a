# A late report to a restarted primary stopped all writes

`partitions --seed 1960` never recovered. The builder had published round 6, but the primary's `BuilderLink` kept a report of round 4 for good, and so closed the window.
The link took only a report with a higher id than the last. The primary had restarted while messages were reordered, so we infer that an answer to its earlier run had set that id too high.
The link now takes no id above its own last question's. Our first guesses, a builder that would not publish and a delayed link, were wrong. Other users of such ids have not been searched for the same fault.
