# Trying to make the executor answer wrongly

A model that wrote none of [the executor](page-executor.md) had half an hour for its caches, [its short cuts for text](text-at-search-time.md) and [variants](variants.md).
The oracle shares the text rules, so the reference was mostly a build with the kernel and segment 6, as in `ce693784`, and none of the later changes, called *earlier* below. The main scripts are in [`experiments/testing-the-executor`](../experiments/testing-the-executor/).

## The find

[Variants switched off the typos of a synonym](bugs/variants-switch-off-typos-of-synonyms.md). It is mended.
**No comparison could show it, since the oracle and both layouts had the same slip.** It came from listing every question of the `Census`, and holding each against the manual's sentence.

The manual also did not say that a facet takes `distinct` only for keywords. It does now.

## What held

No answer differed in any of these. All ran before the mend.

| what was compared | against | on | how many |
| --- | --- | --- | --- |
| Indexed words, tokens, parsed queries, guesses, `WrittenWord`, and six kinds of `TextPattern`, under all six analyses | Earlier jars | Real titles and queries, and the translations of a Linux system's messages, with odd signs and numbers put in | 40,000 pairs of a text and a query |
| The same with two values, and the marks of each word when it alone is sought | Earlier jars | Dense mixes of short words, units, signs and HTML | 40,000 |
| Searches on real nodes, six at once, with second pages. Every 94 were followed by puts, patches, deletes and often new synonyms. | Three partitions without caches; and without `distinct`, an earlier cluster | 38,000 listings from WANDS, in variants | 4,400, and 600 refusals |
| The same after a re-index into German and French, and then with half of the texts in many languages | The same | The same | 3,500 |
| `distinct`, `members`, pins, offsets of 9,990, and counts and facets by group past 10,000, on real nodes in both layouts | An export and the manual's words | The same | 40 in each |
| Twelve threads on a ring of 1 MB, asking for the same words at once | One thread, no caches and Jackson | One snapshot of the same | 30,000 |
| Eight threads, with common words under changing limits, sorts, counts and filters | Earlier jars | `bazaar` at 4M | 6,000 |
| Identical requests from five keys at once, with other scopes and fields, on a real node | Each key's answer alone | 9,900 listings | 4,500, of which 725 were shared |

A key with a scope or fields got no `profile` from a body, a query string or `/v1/searches`, and its `members` kept to its scope and fields.

Reading `MatchCache` showed no race: a reader checks the head before it trusts a length, and again after its copy. Every cache compares whole keys, so a collision of hashes costs only time.
The oracle's `Groups`, window and `members` say what the manual says, and call nothing of the product's search.

## Not tried

- No node was killed or paused, and no search ran during a write or a re-index. The searches began once each write was confirmed.
- No real `delete_where` ran. Its patterns were compared in one process.
- Vectors, keys with origins, restricted keys with partitions, and more than 64 segments.
- `count_distinct` near 1,000,000 with partitions, where the gatherer goes through every hit and may refuse what one index answers.
- `DocBatch.keepFindings` keeps its list when the work throws, until that thread's next search. By reading, it holds memory for a while and changes no answer.
