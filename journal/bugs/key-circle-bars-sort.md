# A key's circle counted as a second centre

**Found by** a model, working as a tester. With a key whose scope is a circle, a search with its own circle in `scope` could not be sorted by distance.

**Cause.** The refusal of two centres, which is new, saw both scopes as one.

**Fix.** A centre is looked for in the search's own scope before the key's is added.

**Test.** `KeyRestrictionTest.theKeysCircleIsNoSecondCentre`, which fails without it. The script holds. **Cost.** None.
