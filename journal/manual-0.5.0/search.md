# Search, get and export

What a read may ask for and what it gets back. [api.md](api.md) covers HTTP, errors, and the members
that choose a snapshot (`token`, `at`, `fresh`, `wait_ms`).

An answer depends on the request and the snapshot alone. Hits, order, totals and facets are the same
on every node of one release, whatever has been merged.

**Rank order** is the schema's rank field (`popularity` by default) descending, then `id` ascending
by UTF-8 bytes. A listing without the rank field has the value 0 there, in filters and sorts too.

## Search

```sh
curl $NODE/v1/search -d '{
  "q": "red kettle",
  "filter": {"category": ["kitchen", "home"], "price": {"gte": 10, "lt": 50}},
  "exclude": {"condition": "used"},
  "fields": ["title", "price"], "facets": ["brand"], "limit": 1}'
```

```json
{"snapshot": 1042, "token": "...",
 "hits": [{"id": "a1", "title": "Red kettle", "price": 19.99}],
 "total": {"value": 312, "exact": true},
 "facets": {"brand": [{"value": "Acme", "count": 290}, {"value": "Bolt", "count": 22}]},
 "facet_totals": {"brand": {"value": 312, "exact": true}},
 "next": "..."}
```

Every member is optional, and one that is `null` counts as absent. An unknown member or a bad value
gets 400 `invalid_request`, which names it.

| member | default | meaning |
| --- | --- | --- |
| `q` | all listings | Words that must each be in some searched field. |
| `preset` | | `"shopper"` stands for `"match": "most", "typos": true, "sort": "relevance"`. Use it for a shop's search box. A member that is given overrides it. |
| `prefix` | false | The last word may be [unfinished](matching.md#prefixes). |
| `typos` | false | Words may have [typos](matching.md#typos). |
| `match` | `all` | With `most`, fall back to listings that have [most of the words](matching.md#most-of-the-words). |
| `synonyms` | true | Whether the cluster's [synonyms](matching.md#synonyms) apply. |
| `also` | | Listings that [another engine found](ranking.md#hits-from-a-vector-engine), which match too. |
| `scope` | | A filter that [stands for the whole catalogue](#a-country-or-a-shop), such as a country or a shop. |
| `filter` | | Entries that must all hold. |
| `exclude` | | Entries of which none may hold. |
| `sort` | `best_match` | Or `relevance`, `FIELD:asc`, `FIELD:desc`, or a [list of these](#order). |
| `window`, `weights`, `boosts`, `candidates`, `scores` | | How [`relevance`](ranking.md#relevance) scores, and whether to show that. |
| `pinned` | | Ids of listings that [come first](ranking.md#pinned-listings). |
| `distinct` | | A field of which [no two hits share a value](#one-hit-for-each-product-or-seller). |
| `count_distinct` | false | Whether to count those hits too. |
| `limit` | 20 | Hits on a page, 0 to 1,000. With 0, only the total and facets are worked out. |
| `offset` | 0 | Hits to pass over, up to 10,000. |
| `after` | | The `next` of the page before. |
| `fields` | all | Top-level members to return, in the schema or not. `id` is always returned. |
| `highlight` | | Searched fields in which to [mark the words](ranking.md#highlights). |
| `suggest` | | How many [completions of `q`](matching.md#corrections-and-suggestions) to give, 0 to 20. The answer also says what its typos became. |
| `explain` | | Ids of listings, to learn [why they do not match](ranking.md#why-a-listing-does-not-match). |
| `count_up_to` | 1,000 | How many matches to count and facet, or `"all"`. |
| `facets` | | Keyword fields whose commonest values are wanted, or [objects](#facets-for-a-sidebar). |
| `facet_limit` | 10 | Values for each facet, 0 to 1,000. |

### Words

`q` is split and folded as the listings' text is: see [text.md](text.md). The words may be in any order and in different
fields. A blank `q` matches every listing. One that holds no word, such as `?!`, matches none.

Under `"preset": "shopper"`, `"table lamp"` in quotes must be a phrase of some searched field, and `-leather` or `-"faux leather"` must be in none.
These hold even when other words are given up. Each stands between spaces, so `27"`, `t-shirt` and `-20` are ordinary text, as is any after the 16th.
So are a `-word` that follows no other and stands after `&`, `/`, a comma, `und`, `u.`, `oder`, `sowie` or `bzw.`, or after the "and" or "or" of a Dutch or Nordic field's language, and a whole `q` that is an [id](text.md#an-id) in the scope.

| a listing that has | `q` | [`words`](#filters) | `phrase`, quotes, minus sign |
| --- | --- | --- | --- |
| Another case, accent, punctuation or English plural; halves side by side: "Wi-Fi" for `wifi` | yes | yes | yes |
| The words apart, [another spelling](text.md#what-makes-no-difference) or a stem | yes | yes | no |
| A *guess*: halves apart, as in "USB-A, 80 °C" for `usb-c`; or part of a word, as in "Versand" for `sand`, "A4" for `4` and "1'500" for `500` | yes | to show it | no |
| No stop word, a typo or synonym, a [joined or split word](text.md#joined-and-split-words) | yes | no | no |

A guess never rules a listing out. In a write it selects nothing and fails an `if`, under `$not` too, as does a joined or split word. Halves apart are no phrase.

### Filters

`filter` and `exclude` map fields to values. A list holds if any of its values does.

| field's type | value | example |
| --- | --- | --- |
| id | a string or an integer | `"id": ["a1", 42]` |
| text, or a searched keyword | `words` in any order, or a `phrase` | `"title": {"phrase": "table lamp"}` |
| keyword | a string, matched exactly, case included | `"tags": "gift"` |
| decimal, integer, number | a number or a range | `"stock": {"gt": 0}`, `"price": [9.99, {"gte": 100}]` |
| time | an RFC 3339 string or a range | `"created": {"gte": "2026-01-01T00:00:00Z"}` |
| boolean | `true` or `false` | `"free_shipping": true` |
| point | a [circle](#places) | `"place": {"near": [52.52, 13.40], "km": 25}` |
| attributes, as `FIELD.NAME` | a string, as for a keyword | `"specs.colour": ["red", "blue"]` |
| attributes, as `FIELD` | the name of an attribute that has a value | `"specs": "colour"` |

- A range has any of `gt`, `gte`, `lt` and `lte`. With none, `{}`, it holds if the field is present.
- No value or range holds for a listing without the field. So `filter` drops such a listing and `exclude`
  keeps it.
- An empty list never holds: under `filter` it matches nothing, and under `exclude` it removes nothing.
- A keyword field with several values needs only one of them to match.
- Decimals and integers are compared exactly: `{"lt": 19.995}` admits 19.99, and `19.995` equals no price.
- A further entry never adds a match, however the words are matched. Nor does it reorder the rest, except under `relevance`.
- A `null` value or a field outside the schema gets 400.

Filters nest, in `filter` and in `exclude`:

| entry | holds if |
| --- | --- |
| `"$and": [FILTER, ...]` | Every filter holds. So an empty list always does. |
| `"$or": [FILTER, ...]` | Some filter holds. |
| `"$not": FILTER` | Some entry of the filter fails. `{"$not": {"brand": "Acme"}}` holds for a listing without a brand. |
| `"tags": {"all": ["a", "b"]}` | The field has each of the values. An empty list never holds. |
| `"brand": {"exists": true}` | The field has a value, which an empty list is not. With `false`, it has none. The rank field always has one. |

```json
{"filter": {"stock": {"gt": 0}, "tags": {"all": ["gift", "boxed"]},
            "$or": [{"free_shipping": true}, {"seller": "s7", "price": {"gte": 35}}],
            "$not": {"specs.material": "leather"}}}
```

A refusal names the place, as in `filter: $or[1]: field "prise": is not in the schema`.

### A country or a shop

With `"scope": {"country": "NL"}`, the answer is what it would be if the catalogue had only the listings that pass that filter. So a listing in
another country cannot rule out [typos](matching.md#typos) or keep words from being [given up](matching.md#most-of-the-words), as it can under `filter`.
Nor can it be pinned, explained or counted in a facet. Put in `scope` what the shopper cannot change, and in `filter` what the shopper ticks.

### Places

```json
{"q": "bicycle", "filter": {"place": {"near": [52.52, 13.40], "km": 25}}, "sort": "place:asc"}
```

Without `km`, `near` holds for every listing that has a point. A sort by the field goes by the distance from the centre that `filter` requires, or else `scope`. Two centres there get 400.
So does a [ramp](ranking.md#freshness-and-other-values), in kilometres: `{"field": "place", "from": 25, "to": 0, "points": 40}`.
Distances are whole metres along a sphere of radius 6,371.0088 km, which is within 0.6% of the real earth.

### Order

| `sort` | order |
| --- | --- |
| `best_match` | Listings with every word in headline fields (`title` and `brand` by default), then the rest. |
| `relevance` | The first of those [by a score](ranking.md) of how well their titles answer `q`, and by boosts. It costs more. |
| `FIELD:asc`, `FIELD:desc` | By a decimal, integer, number, time or boolean field. Listings without it come last in both directions. |

`sort` may list up to 8 keys, such as `["stock:desc", "price:asc"]`. Each orders the ties of those before it. A field may be named
once, `best_match` may only be last, and `relevance` only alone. In a URL the keys have commas between them.

The ties that are left are in rank order. With `typos` or `match: "most"`, `best_match` puts the
[near matches](matching.md#ranking) after all these.

### One hit for each product or seller

With `"distinct": "seller"`, a listing is left out if an earlier hit, on this page or any before it, has the same seller. So each
seller's hit is its first in the `sort`: with `price:asc`, its cheapest match.

- The field is any but text, a point and `id`, or an attribute as `FIELD.NAME`. Listings without it are all shown.
- A listing with several values is left out if an earlier hit has any of them.
- `limit` and `offset` count hits. `total` and `facets` still count every match.
- With `"count_distinct": true` the answer also has `distinct_total`, which is like `total` but counts the hits of all pages, up to
  `count_up_to` and at most 10,000. It costs as much as an `offset` of that many.

### Pages

`next` is present just when the page is full, so the last page may be empty; `limit: 0` never has one.
Send it as `after`, to any node, for the next page of the same snapshot. With `newest: true` the search
goes on from the same place in the newest snapshot, where a listing that has changed may repeat or be
skipped.

For numbered pages use `offset`, with the first page's `token` as `at` so that no hit repeats or is skipped. Such a page has
a `next` too. `offset` has no effect beside `after`, so the request can be repeated whole.

`q` must be the same text as on the first page. How it is matched, `scope`, `filter`, `exclude`, `sort` with its scoring, `pinned` and `distinct` must mean what they meant there.
Otherwise the cursor gets 400, as it does with `newest` once the searched fields have changed. The other members may change. `total` and `facets` ignore `after`.

### Totals and facets

With more than `count_up_to` matches, `total` is `{"value": count_up_to, "exact": false}`.

Facets count the first `count_up_to` matches in rank order, whatever the `sort`. A listing counts once
for each distinct value that it has. The commonest values come first, and ties are in order of UTF-8 bytes.

`facet_totals` says, for each facet, how many matches it was counted over.

| `exact` | the facet's counts |
| --- | --- |
| true | Each is the `total` that the search has once its value is required as well. |
| false | Each is a lower bound, and a value that only later matches have is missing. Show them as "290+", or raise `count_up_to`. |

With `"count_up_to": "all"`, the first search reads every match, at some 10 to 30 ns each for two facets. The node then keeps the counts. When the
same words, filters and facets come again it reads only the listings that have changed, and the segments that merges have made since. Searches with a
prefix, typos, synonyms, `also` or `"match": "most"` are always counted anew, and so are `buckets`.

### Facets for a sidebar

An entry of `facets` may be an object:

| member | meaning |
| --- | --- |
| `field` | A keyword field, a boolean, [attributes](schema.md#attributes), or with `ranges` a numeric or time field. Each field may be asked for once. |
| `ranges` | Up to 100 ranges or values, as `filter` takes them. They may overlap. |
| `buckets` | For a decimal or an integer, in place of `ranges`: at most so many ranges, 4 to 100, of a round width such as 20 or 500. The first starts at the least value counted, and the last ends at the greatest. |
| `prefix` | Only the keywords that start with it, case included, such as `"Home/Kitchen/"`. |
| `limit` | This facet's own `facet_limit`. |
| `distinct` | With `true`, count the search's `distinct` values in place of listings, so two shirts in three sizes each are "red (2)". A listing with none counts by itself, and one with several by its least. `count_up_to` may then be at most 10,000. |
| `ignore_own_filter` | Count as the same request would without this field's entry in `filter`, so that a shopper who has ticked one brand still sees the others. `exclude` still applies, and so do entries within `$and`, `$or` and `$not`. |

```json
{"q": "kettle", "filter": {"brand": "Acme", "price": {"lt": 25}},
 "facets": [{"field": "brand", "ignore_own_filter": true},
            {"field": "price", "ignore_own_filter": true, "ranges": [{"lt": 25}, {"gte": 25}]}]}
```

```json
"facets": {"brand": [{"value": "Acme", "count": 290}, {"value": "Bolt", "count": 22}],
           "price": [{"value": {"lt": 25}, "count": 290}, {"value": {"gte": 25}, "count": 0}]},
"facet_totals": {"brand": {"value": 312, "exact": true}, "price": {"value": 290, "exact": true}}
```

Every range comes back, in the order asked, and its `value` can be sent as a filter. A facet that ignores its filter has
matches of its own, so it can be inexact when `total` is exact. Its exact count is the `total` with that value as the
field's whole entry in `filter`. In a URL,
`facets` is a list of names with commas, or this JSON.

## Get

`GET /v1/listings/{id}` returns the listing with the values that it was given, or 404 `not_found`.
`?fields=price,stock` chooses members as a search's `fields` does.

`POST /v1/gets` reads up to 1,000 listings from one snapshot, as a basket or a list of recommendations needs:

```sh
curl $NODE/v1/gets -d '{"ids": ["a7", "a3", "a1"], "fields": ["price"], "fresh": true}'
```

```json
{"snapshot": 1042, "token": "...", "listings": [{"id": "a7", "price": 5}, {"id": "a1", "price": 19.99}], "missing": ["a3"]}
```

Both lists are in the order asked. An id that is asked for twice comes twice.

## Export

`POST /v1/export` streams every match in rank order. It takes `q`, `prefix`, `typos`, `match`, `synonyms`, `scope`, `filter`,
`exclude` and `fields` as a search does, and:

| member | meaning |
| --- | --- |
| `after` | A `cursor` line of the same request. The export goes on from there, on any node. |
| `part` | `[i, n]`: only the i-th of n disjoint slices, from 0. |

```sh
curl -N $NODE/v1/export -d '{"filter": {"seller": "s42"}, "fields": ["price"], "part": [0, 4]}'
```

A listing is in slice `h mod n`, where `h` is the unsigned 32-bit MurmurHash3 of its id's UTF-8 with
seed 0. Give all the parts the same `at`, and together they are exactly one snapshot's matches.

## Limits

[limits.md](limits.md) has the limits on words, values, names and answers.

A search is *heavy*, and does not queue among shoppers' searches, if `limit` is over 200, `window` over 500 or `offset` over 2,000, if it has more than
200 words and filter values, 1,000 characters of `q`, `words` and `phrase`, 100,000 in all, 2,000 JSON values, or 16 words with `typos` or `match: "most"`.
Several searches share those characters and JSON values, and each adds 5%.
Heavy searches, exports and any search that has run for 10 ms take turns on a quarter of a node's
cores, or on three quarters while it has next to no shoppers. The one that has run least goes first, and
the slowest are [logged](monitoring.md#logs).

## Cost

A search reads its rarest word, keyword or id list and stops once the page and the count are settled.
Some requests cost more as the catalogue grows:

- `count_up_to: "all"` reads every match.
- An `$or` reads the listings of its keywords, ids and narrow ranges. If a branch has none of those, and no word or other entry narrows the search, it tests
  listings in rank order until the count is settled. So does `exists` of a keyword field, and of a text field, for which it reads each stored listing.
- A phrase, a minus sign or `words` reads the stored text of each listing that has the words and passes all else, until the count is settled. A node remembers what it found, but a new phrase of common words can cost tens of times what its words do.
- `place:asc` reads the matches in ever larger circles until it has a page. `place:desc` reads them all.
- `offset` finds every hit that it passes over. With `distinct`, so does `after`: each page goes through all the pages before it.
- Several common words with few listings in common read the whole of the rarest one's list.
- A sort by value reads the best thirty-second of the rarest list. If that does not fill the page, it walks the field's values
  in order or reads every match, whichever is cheaper.
- A sort that starts among [patched](formats/segment.md#patches) values, as `price:asc` does with a minimum price, reads every
  listing that a patch could have moved there.
- A narrow range of a patched field does the same, until such searches have built an index of the patches. That needs the segment
  to be in memory.
- A sort by an integer that leaps about, such as `stock`, reads every match, unless a page of them shares its least or greatest value.

[ranking.md](ranking.md#speed) times `distinct`, sort keys, offsets and `relevance`. [The engine benchmark](../runs/engine-benchmark.md) times each kind of request.
