# Listings and the schema

A listing is a JSON object with an `id`. The schema names the fields that are indexed, and is set
when the cluster is created; fields can be [added](#adding-a-field) and [changed](#re-indexing) later. Other fields may hold any JSON, and are stored and returned.

## The default schema

| Field | Type | Use |
| --- | --- | --- |
| `id` | id | key, filter |
| `title` | text | searched, headline |
| `brand` | keyword | searched, headline, filter, facet |
| `description` | text | searched |
| `category`, `seller`, `condition`, `tags` | keyword | filter, facet |
| `price` | decimal, 2 places | filter, sort |
| `stock` | integer | filter, sort |
| `created` | time | filter, sort |
| `popularity` | number | the rank field, filter, sort |

## Types

| Type | Value |
| --- | --- |
| `id` | A string of 1 to 256 bytes. The integer `12` is read, and returned, as `"12"`. |
| `text` | A string or a list of strings, [split into words](text.md). |
| `keyword` | A string or a list of strings, matched exactly. |
| `decimal` | An exact number. With 2 places, `19.990` is valid and `19.999` is refused. Without its point it must fit 64 signed bits. |
| `integer` | A whole number that fits 64 signed bits. `3.0` is valid. |
| `number` | A finite number, compared as the nearest 64-bit float. `-0.0` equals `0`. |
| `time` | An RFC 3339 string with its offset, in the years 0000 to 9999, such as `"2026-01-31T09:30:00Z"`. |
| `boolean` | `true` or `false`. It is filtered, faceted and sorted, with `false` first, and is patched as cheaply as a price. |
| `point` | `[latitude, longitude]` in degrees, for [searches by distance](search.md#places). In a table that is imported, `52.52,13.40`. |
| `attributes` | An [object of keywords](#attributes), with any names. |

A number in quotes is refused. A filter's bound may be finer or larger than the field can hold:
`{"lt": 19.999}` is valid on `price`.

Times are compared to the microsecond, and finer digits are ignored, in bounds too. A leap second
counts as the last microsecond of its minute.

`null` means absent, and is not stored. An empty list is stored and holds no value. A listing without
the rank field counts as having 0 there (for a time, the start of 1970).

### Attributes

Each category has properties of its own, which are too many to be fields. One field of type `attributes` holds them all:

```json
{"id": "a1", "specs": {"colour": "red", "capacity": "1.7 l", "plug": ["EU", "UK"]}}
```

| request | meaning |
| --- | --- |
| `"filter": {"specs.colour": "red"}` | Each attribute is [filtered](search.md#filters) as a keyword field is. A name that no listing has is no error. |
| `"facets": ["specs.colour"]` | Its commonest values. |
| `"facets": ["specs"]` | The commonest names among the matches, which tells a sidebar what to show. |

- A name is any 1 to 256 bytes, dots included. Its value is a string or a list of strings; `null` and `[]` are no value.
- A listing may have 1,000 values in the field. The catalogue may have any number of names, and a name costs nothing in listings that lack it.
- A patch replaces the whole object. `q` does not look in it.

A cluster takes a `point` field only once it has [moved on to this release's formats](replication.md#rolling-out-a-release).

## What comes back

Each value comes back as it was written: `17.50`, `1e3` and integers of any size keep their digits.
Members come in a fixed order: `id`, the schema's fields, then the others by name.

## A schema file

Pass it to `tessera init --schema FILE`.

```json
{
  "fields": {
    "name":      {"type": "text", "headline": true},
    "summary":   {"type": "text"},
    "author":    {"type": "keyword", "searched": true},
    "price":     {"type": "decimal", "places": 2},
    "published": {"type": "time"},
    "sold":      {"type": "integer"}
  },
  "rank": "sold"
}
```

| Member | Meaning |
| --- | --- |
| `fields` | Up to 250, counting `id`, which is always there. A name is up to 64 letters, digits, `_` and `-`, and starts with a letter or `_`. |
| `type` | One of the types above. |
| `searched` | Whether `q` looks in this keyword field. Default false. A text field is always searched. |
| `headline` | For text and keywords: listings with every word in headline fields come first. It implies `searched`. Default false. |
| `language` | For text: the [language](text.md#languages) whose stems it is also found by, such as `"de"`. Default none. |
| `analysis` | The version of the [rules for text](text.md). Default: the newest. |
| `places` | Required for a decimal: 0 to 18. |
| `rank` | Required: the decimal, integer, number or time field that orders listings, highest first. Ties go by `id`. |

## Adding a field

    bin/tessera schema add colour --type keyword --searched --to HOST:PORT

The cluster goes on serving while the primary indexes every listing for the field. The field then comes into force at one snapshot,
which takes a seq and is the same on every node. Until then, and in older snapshots for as long as they are kept, it is not in the schema:
`q` does not look in it, a filter on it is refused, and writes may give it any value. The work outlives a takeover or a restart.

**A value that does not fit the type**, and was written before that snapshot, stays stored and is returned as it was. The listing is
indexed as if it lacked the field, and can still be patched. From that snapshot on, a write of such a value is refused, unless its line names the field in [`misfits`](api.md#writes), as that of an imported export does.
`schema add` counts these values and names the first few, and does so again if it is repeated for a field that is in force:

    Listings with a value for grams: 81,234. Not indexed, since it does not fit the type: 912.

Once the field is in force, an [export](api.md#export) with `"misfits": "grams"` gives those listings and their count. In the Java client that is
`Query.all().misfitsOf("grams")`.

This converts those that can be, such as `"300"` in an integer field, and lists the rest. Amounts with a currency need `--currency`. Each line carries the value that was read, and applies
only while that is still stored, so other writes may go on:

    bin/tessera export --misfits grams --to HOST:PORT | bin/tessera import - --patch --to HOST:PORT

A field cannot be removed. Fields that are added while others wait come into force together with them, and
indexing starts again for all, so add several at once with `--no-wait` or in one request. `schema cancel` gives up those that wait.

| costs | while |
| --- | --- |
| Twice the index's disk space on every node, and three times its bytes on each link | Segments hold both schemas, until they have been rewritten once more after the snapshot. The change is refused if there is no room for that. It is given up, with an error in the log, if its index leaves too little room for 5 s, or other files do for a minute. So it is if a listing would take over [a third of its heap](limits.md#memory) to index. |
| Two cores of the primary, and twice the work in each flush and merge | The field is being added. |
| Slower searches | Each node loads the new index, just after the snapshot. |

With three nodes on one busy machine, 1,000,000 listings (500 MB) took 40 s under 10,000 updates and 200 searches a second. No request failed.

## Re-indexing

    bin/tessera reindex --to HOST:PORT                          # for the newest analysis
    bin/tessera reindex --schema changes.json --to HOST:PORT    # and for changed fields

```json
{"fields": {"title": {"type": "text", "headline": true, "language": "de"}, "price": {"type": "decimal", "places": 3}}}
```

The file is a schema file, or just the fields that change. Each is defined whole, and may be new. `POST /v1/config/reindex` and
`NodeClient.reindex` take the same JSON. A re-index also moves to the newest [analysis](text.md#analysis-1), unless `analysis` names another. A field can be changed only from analysis 2 on.

It works as [adding a field](#adding-a-field) does, and has the same costs. Reads and writes go on under the old schema until one snapshot, which has the new one
on every node. Listings, versions, remembered deletes and idempotency keys stay as they are. The work goes on from where it was after a takeover or a restart.
`schema show` and `GET /v1/config` give its progress, and `schema cancel` gives it up.

- Older snapshots, and their exports and cursors, keep the old schema. A cursor with `newest: true` gets 400 if its query or its sort has come to mean something else.
- No value is converted. One that does not fit its new type stays stored and is not indexed, and `reindex` counts those. Changing the type back indexes it again.
- A patch of a field whose type changes is not made in place until its segment has been rewritten after the snapshot, so it costs what a put does.
- The rank field cannot be changed or replaced. For that, [export](files.md#export) into a new cluster.
- It is refused with `unavailable` unless the primary has free space for the index once more, and for its largest segment twice. Other nodes need as much.
- The newest analysis is refused while any node runs a release that lacks it, and for a minute after the last is upgraded.

## A batch

A batch is UTF-8, with one [operation](api.md#writes) a line. Blank lines, CRLF, a leading byte-order
mark and a missing final newline are accepted. One bad line refuses the whole batch, and the refusal
names it, counting blank lines too:

    line 2: field "price": "0.001" has more than 2 decimal places

These get `invalid_request`: a value of the wrong type or out of its range, a member that is
repeated in any object, malformed UTF-8, half of a surrogate pair (`"\ud83d"`), anything after a
line's object, a `delete` with more than an `id`, and a batch with no operation.

[limits.md](limits.md) has the limits on the sizes of batches, listings and values.
