# Counters, preconditions and writes by filter

These lines of a [batch](api.md#writes) depend on what the listings hold. Each sees every batch with a lower seq and every earlier line of its
own, and the batch becomes visible at one snapshot or not at all. Their filters are [a search's](search.md#filters), without [guesses](search.md#words).

```sh
curl $NODE/v1/writes -H 'Idempotency-Key: order-7732' --data-binary '
{"patch": {"id": "a1"}, "add": {"stock": -1}, "if": {"stock": {"gte": 1}}}
{"patch_where": {"seller": "s7", "stock": 0}, "set": {"condition": "sold out"}}
{"delete_where": {"seller": "s42"}}'
```
```json
{"seq": 1042, "token": "...", "missing": [], "matched": [18, 81234]}
```

Give such a batch an `Idempotency-Key`: without one, a repeat adds twice, or selects listings that have arrived since.

## Adding to a number

`add` stands beside `patch` or `patch_where`, and maps decimal, integer and number fields to amounts.

- An absent value counts as 0. An absent listing is `missing`, as for any patch.
- A decimal's sum is exact, and is written with all its places. A number's is that of 64-bit floats.
- A sum that the field cannot hold refuses the batch with `invalid_request`. Nothing else stops at 0: use `if` for that.
- So does a stored value that [does not fit its field](schema.md#adding-a-field). Set the field first.
- A line cannot both set a field and add to it.

## Preconditions

`if` stands beside any operation. Unless it holds for the operation's listing, just before that line, the batch gets 412
`precondition_failed`, with the line and the id in `detail`, and takes no seq.

| to | write |
| --- | --- |
| Sell only what is in stock | `"add": {"stock": -2}, "if": {"stock": {"gte": 2}}` |
| Create, and never replace | `{"put": {...}, "if": {"id": {"exists": false}}}` |
| Change only one's own listing | `{"delete": {"id": "a1"}, "if": {"seller": "s7"}}` |
| Compare and set | `{"patch": {"id": "a1", "price": 15}, "if": {"price": 17.50}}` |
| The same, with values as they are stored | `"if": {"$stored": {"specs": {"size": "L"}, "grams": "300", "note": null}}` |

- `$stored` stands at the top of the `if` of a line that names one listing. It compares whole members, indexed or not, and `null` is no value.
- A listing that does not exist has no value in any field.
- Beside `delete_where` or `patch_where`, it must hold for every listing that is selected.
- A 412 is as sure as an acknowledgement: it is sent once the state that caused it is committed.
- It is [remembered under its key](api.md#repeating-a-write), so no other try of the batch is applied. To ask again, take a new key.

## Writes by filter

| operation | effect on each listing that the filter selects |
| --- | --- |
| `{"delete_where": FILTER}` | As a `delete` |
| `{"patch_where": FILTER, "set": {...}}` | As a `patch` with the fields of `set`. It may have an `add` as well, or instead. |

`matched` has the number of listings that each such line selected, in line order. A filter with no condition is refused, and so is one that an
empty object, list or text opens to any listing, such as `{"$or": [{"seller": "s1"}, {}]}`, `{"$not": {"seller": []}}` or `{"price": {}}`. A `near` without `km` is no condition either. To select
every listing, write `{"id": {"exists": true}}`. [limits.md](limits.md) has the limits.

## Versions

A [`version`](versions.md) may stand beside a filter or an `if`.

- A write by filter is applied to each selected listing under the usual rules, and a delete is remembered. So `delete_where` with version 7 spares
  the listings that were put with 7 or more. They count in `matched`, and are not listed in `stale`.
- `if` is tested even when the operation proves stale.

Beside `add` it gets `invalid_request`, since an amount that came late would not count. An `Idempotency-Key` makes an amount count once. If repeats may come later than
a key lasts, number the amounts in a member of the listing. A repeat or a gap then gets 412:

    {"patch": {"id": "a1", "sale": 8}, "add": {"stock": -1}, "if": {"$stored": {"sale": 7}}}

## Cost

A write by filter is one record in the log, of positions and finished segments like any other, so replicas run no filter and a takeover finds it
whole or absent.

| the batch | how it is made | other writes wait |
| --- | --- | --- |
| Deletes up to 32,768 listings; or sets numbers, times, booleans, or short members outside the schema in so many | In one flush, without indexing | For that flush |
| The same in more | Worked out beside other writes, while merges of those listings wait. A last flush does again the listings that changed meanwhile. | For the last flush |
| Sets text, keywords, attributes or the rank in up to some 2,000 listings | In one flush | For that flush |
| The same in more; or sets anything in over 262,144 | The listings are indexed ahead on up to four cores, and copied to the replicas as a merge is. A last flush brings them up to date. | For the last flush |

A listing that a filter patches counts again for each later filter of its batch. Filters that take over 50 ms run beside other writes, for up to three batches at a time. The slowest condition is `exists` on a text field, which reads every listing, at about 1.5 s a million.
The last flush tests only the listings that changed meanwhile. If they keep changing faster than the filters can test them, the batch gets `overloaded`.

Later writes pass a batch while it is worked on beside them, or waits for another with a filter. It then acts on the listings as those writes left them, and only if its client still waits.
Its work ends 5 to 10 s after its client has left, unless it is repeated under its key.

Indexing ahead needs free disk for three times the size of the listings and of what is set in each, and is done for one batch at a time. If other writes keep replacing many of
those listings meanwhile, the batch gets `overloaded` after three tries. One that needs no indexing is not refused for either reason: it is then made without, and
other writes wait one or two seconds for each million listings. The node that took the request waits up to five minutes for a primary that is at work on it,
and after a handover takes it to the next.

A cluster takes these lines only once it has [moved on to this release's formats](replication.md#rolling-out-a-release). Until then they get `invalid_request`.
