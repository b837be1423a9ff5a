# Trying to break scopes, phrases, places, suggestions and browser keys

The tester was a model that wrote none of these features. It had half an hour, the manual and the code.

## Method

Three clusters ran as processes on one machine, with TLS and 700 MB heaps. One had one partition and one had three, and both took the same writes.
The third had its search caches off, and held only the twelfth of the listings that a browser key's scope admits, with other values in a hidden field.

Random searches mixed `scope`, `words`, `phrase`, quotes, minus signs, ramps, `candidates`, `also`, places, the sidebar's facets and `suggest` with
typos, prefixes, synonyms, pins, `distinct`, highlights and explanations. Each was followed to its second page, and a quarter repeated a recent one.
Between them came puts, patches, deletes and writes by filter. The places crowded round both poles, the date line and two opposite points.

The first two clusters had to give equal answers, and under the key, the third's too. Searches without `q` were also checked by a small oracle in Python, which
shares no code with Tessera. It knows totals, order, distances, plain phrases and facets, but no typos or scores. So a fault in those that all three
clusters share would have passed. The scripts were not kept.

## What broke

Each is mended, and has a test that failed before.

| fault | cause and cure |
| --- | --- |
| A write by `{"$not": {"title": {"words": ""}}}` selected all 23,742 listings. | The guard against filters from an empty form knew only objects and lists. A text with no word now counts as an empty list does. |
| A write by `near` with `"km": null`, or without `km`, selected all 20,139 that had a place. | Null counted as absent, although a filter's null should get 400. It does now, and a circle with no radius is no condition of a write. |
| `suggest` got 500 when `q` ended in half an emoji. | `q` may hold half a surrogate pair, and parts of it now come back in `corrected`, `suggestions` and explanations. They come back with a space in its place. |
| `wi-f` suggested "wi-faux", and `cable ` suggested "cable lamp", from a table lamp. | Hits that lacked the other words, or had only their neighbours, gave endings too. Now a hit must have each word as the suggestion spells it, unless no hit has it. |
| `set ` suggested "set 1" for "set 1,299", and `bit ` "bit 1" for "bit 1/2". | Written words were cut inside numbers. |

The project's oracle had the same rules for suggestions, and the clusters agreed with each other. Those two faults showed only when the answers were read as a shopper would read them.

## What held

| trial | result |
| --- | --- |
| 1,109 random searches of 24,000 listings | No difference. In 387 before them, nine differed from the Python oracle, which sorted times wrongly. |
| 1,079 more after a re-index, a restart, and a restore of the three partitions from a backup; all but 47 at 150,000 listings | No difference |
| 3,527 searches with one value replaced by an odd one | No 500. Those that were taken had equal answers. |
| 19 requests under the key, most of them after a hidden field or listing | Nothing leaked. |
| 900 pieces of odd titles, as `q`, `words`, `phrase` and in quotes | All four agreed, except for one piece with HTML tags and an inch mark, which only the shopper's preset found. |
| 120 filters on words: in a search, an export, a write, and a write behind its own batch's puts | Equal counts |
| A re-index that added a headline, a point and a language, over values that did not fit, with warm caches | Phrases, stems and scores changed together. |
| Some 500 new words in three alphabets, each sought by a typo before its write, after it, and after its removal, by four clients at once | Never stale |
| 1,000 `also`, 1,000 candidates, 32 ramps and a page of 1,000 together; 544 phrases; 10,000 characters of quotes or minus signs | Under a second each |
| 16 long phrases against descriptions of 400,000 characters | 3.2 s |
| 1,000 facets with `distinct`; 50 over groups of 1,000 bytes | 429 from the deadline or the memory guard, and no crash. Three partitions did answer the former. |

The last was expected to exhaust the heap, since each such facet has a budget of its own. `SearchMemory` charges a search for all that it allocates, and stopped it.

## Seen and left

- A pinned listing is shown despite the shopper's `-leather`, since a pin need not answer `q`.
- Words in Deseret, whose letters lie beyond U+FFFF, found no typos, whatever had been asked before.
- A key's scope counts towards the limits of the request's own.

## Not tried

Nodes that fail during searches, a cluster of two releases, origins and rates, and segments that do not fit in memory.
