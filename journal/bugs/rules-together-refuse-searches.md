# Two valid rules got a shopper's search refused

**Found by** a model that tested stored rules on a real cluster, before their release.

**How it showed.** One rule pinned 60 listings for `red`, and another 60 for `kettle`. Both were stored, and every search for `red kettle` got 413. The same held for boosts and candidates, and for one rule beside a search's own lists.

**Cause.** A rule is checked by itself, and its lists were appended whole. No check at storing could do better, since a query may set off any of them, and brings lists of its own.

**Fix.** A rule adds a list's entries until one would pass a limit (`ListLimits`). The search's own come first, then the rules' in order of their names. A filter is never left out, since that would show what the shop wants hidden.

**Test.** `OwnRankingTest.rulesThatAreTooMuchTogetherAddWhatFits` failed before.

**What was left.** Filters could still be too much together, and a rule with `near` got a search refused that sorted by its own distance. Both were [mended later](rule-takes-the-centre.md).
