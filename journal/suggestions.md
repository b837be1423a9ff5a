# Corrections and suggestions

## The problem

An answer did not say what a typo became. To suggest queries, the user trial stored them as listings, which changed 18 of 480 totals. And `red ketl`,
half typed and misspelt, found no kettle.

## Options

| option | verdict |
| --- | --- |
| Complete from the dictionary, by the sizes of lists | Those count deleted listings, so a merge would change the answer, and they know no scope. The words are folded too: "cafe", "battery". |
| Count each completion's live holders in the scope | Exact, but a start of two letters has thousands of completions. |
| Read the page's own hits | Chosen. They are live, in scope and in the sellers' spelling, and the work is bounded by `limit`. |

The first two were not built. The price of the third is that it sees only a page: if all its hits are kettles, ketchup is not suggested.

It is a member of a search, and not a route `/v1/suggest`. A search box wants hits and suggestions together, and a second route would need its own
keys, admission and limits. Each hit's hint travels with its listing, so partitions need no further round.

A node's list of a word's typos may hold words that no listing has, and which those are differs between nodes. A written word need not be an indexed
one either. So a word counts as meant only if its own value is indexed by it.

## A typo in a start of four letters

It is allowed only under `"preset": "shopper"`, and only if no listing in the scope has that start. 0.3.0 has no preset, so no request that it takes
finds other listings now.

## Cost

Measured as in [words by field](words-by-field.md), in microseconds a search.

| | plain | shopper |
| --- | --- | --- |
| Without | 243, 254, 233 | 458, 681, 366 |
| `"suggest": 5`, from 20 hits | 525, 519, 422 | 734, 917, 719 |
