# Facets for a sidebar

## The problem

A shopper who has ticked one brand must still see the others' counts, under every other filter. And facets count only the first
`count_up_to` matches in rank order, which is what keeps them cheap. A facet that ignores its filter has other matches than the
search has, so it has another first 1,000.

## Options

The losers were reasoned about, not built.

| option | outcome |
| --- | --- |
| The client sends a search for each ticked field | Works with no change, but the client must hold them to one snapshot, and each looks up the words again. |
| One pass that keeps the listings failing at most one filter, as Lucene's `DrillSideways` does | Best when every match is counted. But no filter could lead the plan, so a rare brand under a common word would scan the word. With a bound, it runs until the narrowest facet has its 1,000. |
| Take the wider facets from the listings that the search happened to pass | Free, but they would depend on the plan, and so on what had been merged. |
| **A search of its own for each such facet, in the same snapshot** | Ships (`Strata.under`). |

So the meaning is one sentence, "as the same request would without that filter", and the oracle's version is just that. A facet whose
field is not filtered shares the search's own matches. With a prefix, typos or synonyms, the words' look-ups are shared too.

Each such facet can be cut short when the search is not, so `facet_totals` says whether it was. At first only those facets
had an entry there, and a reader of any other had to know that `total.exact` spoke for it. Our own client and dashboard showed
partial counts as whole. Now every facet has an entry. A flag inside `facets` would have been nearer to hand, but each facet is a
list, which programs already read, and a flag on each value says nothing when the list is empty.

Under `match: "most"` such a facet once fell back by itself, and its counts were not what a tick gave:
see [filters and most words](most-words.md#filters-must-have-no-say).

## Ranges

The request gives them, in the form that `filter` takes, and each comes back as given. So a click is a filter with no translation, and
the two cannot disagree about a boundary. Buckets of the server's choosing would have had to depend on the matches. The values of a
batch are read once, through the same patched column as a filter, and compared with each range in a loop.

## Cost

At 4M listings, measured as for [prefixes](prefix-lists.md), one to three words with five price ranges took 87 µs (p99 374). With two
filters ticked, a facet ignoring each and a third for brands, it took 303 µs (p99 1,594). A quarter of that is merging the segments'
matches to find where the first 1,000 end. Both were already over ten times OpenSearch's rate, so we left them. The counting has [since been rebuilt](facet-ids.md).
