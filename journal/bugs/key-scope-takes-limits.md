# A key's scope counted against the limits of the search's own

**Found by** a model that read 0.4.0's code. A `scope` with 10,000 values, 500 conditions or 16 levels got 413 with a key that has a scope.

**Cause.** The two were joined in one `$and`, which was held to one filter's limits.

**Fix.** They are kept as a pair (`Scopes`), and each is read by itself. The pair means what the `$and` meant, so cursors stay good. No client can send one.
Until the formats have risen a partition may run 0.4.0, so the `$and` is used.

**Test.** `KeyRestrictionTest.theKeysScopeTakesNothingFromTheLimitsOfTheSearchsOwn`, which fails without it. The script holds.
`aSearchsOwnScopeOnlyNarrowsTheKeys` compared the JSON, and now compares what it is parsed to.

**Cost.** Such a search can have twice a filter's conditions.

**What lost.** Holding each half of any two-part `$and` to the limits needs no new shape, but would double every client's limit.
