# Nested filters, booleans and attributes

A results page could not be built on flat filters: "free shipping, or this seller above 35" took two searches and a merge in the
client, and each category's properties took a field of their own. The aim was to add these to the one executor, at no cost to a plain search.

## Undo the nesting first

Most nesting is only notation. `$and` and `all` flatten into the list of required conditions, `$not` of one entry or of an `$or` into the
excluded ones. What is left is an "any" that must hold and an "all" that must not. So `all` of two tags is intersected as two words are, with the
shortlist and the match cache, and a plain request reaches the planner with the same two lists as before. Its fingerprint is unchanged too, so cursors
cross an upgrade.

## What is left is a filter and a cover

Three designs were weighed for an `$or`. Only the last was built.

| design | why not, or why |
| --- | --- |
| A plan for each branch, merged | Each branch repeats the words' intersection, and every collector would have to merge and remove repeats. |
| A tree of 64-doc masks | Good for exact counts of dense lists. A rare `$or` would read a word for every 64 docs of every segment, and a branch with a range is tested doc by doc anyway. |
| One batch filter, and a *cover* to lead it | It fits the executor's two seams as they are. |

The filter needs one new step, `Complement`: "any holds" is "not all fail", and each leaf already had a negated form. A batch shrinks as branches
admit docs. The cover is the union of each branch's smallest list. If every branch is just a list, the cover is exact and the filter is dropped.

The first cover held only lists and ids. That left `id = x OR price in a ten-cent range` a scan of the catalogue: 65 ms of CPU at 4M. Listing
ranges eagerly would have charged every search that has a word for a walk of the value index. So a cover with a range, or with many
values, is a `Shortcut`, which the plan takes only once sifting has cost as much. The same search then took 0.23 ms without writes, and 2 ms beside 5,000 updates a second.

An exact count of a dense `$or` with a range is still slow: 16 ms for a million candidates, against about 8 for its larger branch alone. A third of it is the two
complements, whose loop waits on its own previous step.

## A boolean is a number

As a keyword it would have had bitmaps and facets for nothing, but every change would index the listing again, and flags such as `active`
change often and in bulk. As the number 0 or 1 it is patched in place, sorts, and has the bit for "above zero" that `stock > 0` already uses. Its
facet is two ranges, listed as keywords are.

## Attributes are one keyword field

Each keyword field has a column with an entry for every listing. With three of 200 properties on each of 100,000 listings that have nothing else:

| held as | bytes a listing |
| --- | --- |
| Stored, not indexed | 74 |
| 200 keyword fields | 182 |
| One field of attributes, 200 names | 95 |
| The same, 5,000 names | 114 |
| No properties, with or without the field | 28.5 |

The keyword is `name 0xF9 value`, so one attribute's values are a run of ordinals, and its facet reads the shared column and keeps that run. Each
name is a keyword too. That doubles the column's entries, and buys `exists` as one list and a facet of names, without which a sidebar cannot know what to show.

The first facet decoded all of a listing's entries and then dropped most: 370 µs for three facets of 1,000 matches, half of it cache misses taken one at a time. It now
loads the batch's entries first and stops at the end of the run.

## Figures

Searches for each second of a node's CPU, its replay included, at 4M `market` listings with `--variant specs` and 5,000 updates a second. One run, on a machine at
three times its capacity. OpenSearch had no replica and fell behind those updates, so the ratios flatter, and no latency from this run means anything. Neither engine
gave a wrong answer.

| `--features` | Tessera | OpenSearch |
| --- | --- | --- |
| `or`, `or-range`, `word-or-range` | 3,250; 4,900; 1,620 | 132; 52; 53 |
| `or-of-rare-range` | 500 | 125 |
| `or-count-all` | 39 | 15 |
| `not-both`, `all-tags` | 5,600; 14,600 | 122; 234 |
| `exists`, `lacks` | 10,200; 6,670 | 155; 104 |
| `boolean`, `boolean-count-all` | 10,900; 3,220 | 241; 372 |
| `attribute`, `attribute-exists`, `attribute-facets` | 12,100; 17,600; 2,160 | 346; 580; 209 |

Plain searches were timed by `aged` at 1M, by the thread's CPU time, with the builds before and after running side by side. On stores that each had aged for itself
the new build seemed 1 to 13% slower, in every class and percentile alike. On two copies of one store it took 63.7, 68.3, 69.0 and 61.7 µs against
63.4, 66.3, 63.1 and 67.3: the stores had differed, and what is left is within the noise.

## Choices of meaning

- `$and: []` holds, as `filter: {}` does. `all: []` does not, since no entry holds for an empty list.
- `ignore_own_filter` drops only the field's entry at the top. Dropping one from inside an `$or` could narrow the search, and leaving those alone gives a page a
  way to fix a constraint on the field that it facets.
- `exists` of a text field reads the stored listings. Words carry no field, and a bit for it would have changed the segment for a rare question.

## Checks

The oracle evaluates filters from each listing's JSON. A third of all random requests now nest, in the simulator too. With the cover always taken for exact, 15 of the 24 small catalogues
failed.
