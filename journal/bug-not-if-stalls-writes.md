# A batch of `if`s with `$not` of German words holds up other writes

**Open, with no attempt yet.** Found by the model that tested the fix of [`not-selects-other-spelling`](bug-not-selects-other-spelling.md), which caused it. That fix stays, since the old bug deleted listings.

**How it shows.** Beside 10,000 such lines another client's put waited 7 s, and with 0.4.0 one second.

**Cause, by reading.** `TextPattern.hasWords` stems every cut of every word anew for each listing. A sieve made of that listing's own words would spare nearly all of that.
