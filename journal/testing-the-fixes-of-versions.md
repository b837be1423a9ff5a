# Orders of versions in 0.7.0

The tester was a model. It ran commit 1cafd7f2 as separate processes for about 25 minutes, and judged no timings.

## Finds

| name | kind | what happens | runs |
| --- | --- | --- | --- |
| `import-patch-takes-other-attribute` | loss | `import --patch` writes the column `specs.Masse` over the attribute `Maße`. 0.6.0 did not. | 2 of 2 |
| `held-put-outlives-delete` | wrong | A `delete_where` without a version skips held listings, and a late patch puts them on sale. | 3 of 3 |
| `import-revives-filtered-listing` | wrong | A newer export, imported over an older one, leaves a deleted listing on sale. | 2 of 2 |
| `upgraded-filter-keeps-old-bugs` | wrong | Filters that 0.6.0 remembered keep three fixed bugs after the upgrade. | 2 of 2 |
| `late-patch-where-takes-newer-value` | wrong | A late `patch_where` goes by a newer patch's value. No exception says so. | 3 of 3 |

Each control held. `journal/order-of-versions.md` also has `@TABLE@` and `@COST@` unfilled, and the changelog has no 0.7.0.

## What held

`fuzz.py` sends up to 10 versioned lines for an id, in orders that avoid the exceptions, and compares with a model that sorts them. It leaves out the order of the last find too.
It has keywords, lists, attributes, integers, booleans and several filters.

- 3,072 orders ended rightly, 572 of them with two partitions. Dry runs of about a third of the batches gave the write's answer.
- So did 900 with 200,000 more tombstones, an added field and a kill of all nodes in the middle, with two partitions.
- So did 560 with an export and import in the middle, and 561 with an upgrade from 0.6.0. Orders that need a history were left out. In the upgrade, newer filters named the same fields, which hides the fourth find.
- One run of the import timed out with no output while three clusters shared three cores. It passed when run again.
- With two partitions, a `patch_where` took 40,000 listings into a filter and another brought 30,000 back, beside patches of stock. Listings and the feed of changes were right.
- The earlier scripts hold for `forget-revives-kept-out-put`, `late-put-stays-after-newer-patch`, `held-attributes-refuse-put`, `floor-lets-put-past-filter`, `import-drops-filter`, `reindex-silences-filter`, `given-up-versions-silence-filters` and `dry-run-passes-refused-batch`.
- Eight spellings of a vector were imported. Three were rejected with a cause: `...`, `nan`, and a tensor with `grad_fn`.

## The tests, by reading

- `DeletedFiltersTest` was not bent. The case `p,q,4` now expects what the order of versions gives. The one row left is the root, two refusals were replaced by equivalent ones, and a silence became a refusal.
- `LatePatchesTest` is stricter. It compares both ways, and has patches after the delete. Its filter still always comes first.
- The oracle is no looser in what it compares, but it is no longer independent. `Past`, `addToPast` and `RememberedFilters` restate the product's rules, down to `newestOn(field) > own`. It shares the second and the last find. `Past` lacks the bound of 64 KiB, and so does the manual. I read most of the change to `Oracle`, not all.
- `OrderOfVersionsTest` is independent, but narrow. It has one filter, a `patch_where` only by id, no restore, and no line without a version but `forget`. `wasOverwritten` excuses any result, even if the listing is absent when the filter comes. `wasForgotten` excuses every absent listing in an order with a `forget`.

## The proofs

- "Overwritten" holds, and "forgotten" is a definition.
- "Found" is an argument of cost. The product now pays that same cost for a listing that a late patch takes into a filter.
- "Too early" holds for ranges and words. It does not hold for a `patch_where` by ids or exact values, which could be remembered as a delete is.
- The list is not complete, as the last find shows.

## Not tried

`restored-cluster-forgets-filters`, `dry-run-stops-writes`, `patch-of-specs-taken-for-repeat` and `held-member-becomes-attribute` were only read in the journal.
Also left: the bounds of 8 runs, 16 patches and 64 KiB, equal versions, random orders with `forget` or a floor, a rolling upgrade, and faults during a large `patch_where`.

One lead: after a put without a version has replaced a held listing, an old patch into the filter deletes the new content. The manual can be read either way.
