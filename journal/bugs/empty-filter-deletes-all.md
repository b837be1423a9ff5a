# A filter with no condition emptied the catalogue

**Found by** the tester of the write path, a model.

**How it showed.** `{"delete_where": {"$or": [{}, {}]}}`, which a program builds from two empty rows of a form, got 200 and deleted every listing. `{}` was refused.

**Cause.** The guard asked whether the flattened filter had any entry. An "or" of two empty filters is an entry.

**Fix.** `Emptiness` folds the filter's JSON to one of three values: it selects all, selects none, or has a condition. A write whose filter selects all is refused. That also
covers `{"$or": [{"seller": "s1"}, {}]}`, `{"$not": {"seller": []}}` and `{"popularity": {}}`.

**Not taken.** Refusing every empty object or list would refuse `{"seller": []}`, which harmlessly selects nothing. Folding the parsed conditions cannot tell the empty range `{}` from
`{"exists": true}`, which is the documented way to select everything. A tautology made of real conditions is still taken: it is no accident of a form.

**Test.** `OddDataTest.aFilterThatAnEmptyPartOpensToEveryListingIsRefused`. Nine of its ten filters were taken before. The tester's script holds.

**Cost.** One more walk of a write's filter, not measured. `{"price": {}}` alone must be written `{"price": {"exists": true}}`.
