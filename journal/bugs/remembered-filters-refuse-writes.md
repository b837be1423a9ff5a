# Remembered filters refused writes that 0.5.0 took, and missed `all`

**Found by** a model that tested them before their release, with one partition and with two, beside 0.5.0.

| after | what happened |
| --- | --- |
| One versioned delete by three attributes | An older put with 50 values in each got `too_large`, though the filter did not select it. |
| One by a tag and a category | 10,000 puts with 11 tags and 10 categories got no answer in 10 s, with one partition. 0.5.0 took 1.5 s. |
| Deletes by 224 different attributes | A put took 1,298 µs of CPU, and not 87. |
| Deletes by 256 different attributes | Every delete by another got `too_large`, even after `forget`. Only the floor ends that, and with a counter for each product it must stay 0. |
| Nothing | A delete by 200 sellers and 100 products got `too_large`, even beside a range, with which nothing is remembered. |
| A delete by `{"tags": {"all": ["u", "v"]}}`, or by an `$and` of two tags | An older put with both came back. The oracle had the same gap. |

**Cause.** A filter was one value for each of a set of fields, and a single row listed those sets. A put looked up every combination of its values for every set.

## Options

| option | verdict |
| --- | --- |
| Raise the limits | The cost of a put still grows with the product of its lists and with the number of sets. |
| Key a filter by one of its values, and list the rest in that row | A value such as `"gift": true` would gather a list without end. |
| A trie of rows | Chosen. A filter is a sorted list of values, and each of its beginnings has a row that names the fields that may come next. |

A put looks up each of its values once, and goes on only from a row that exists. Two values of one field need no rule of their own. The price is a row for each beginning,
so filters of two fields may take twice the rows. A row cannot name the attributes that follow it, since those have no bound, and naming only their field would make a put look up
all its attributes. So it names one of 64 groups, by a hash of the attribute's name.

Lists are now counted before they are multiplied out. Their limit is the batch's 100,000 values, and the changelog says so. A batch is still refused after a million look-ups below
the root, which takes a thousand filters that begin with one put's values.

`IdFinder` also made 12 KB of arrays for a single id, and now sizes them. Its share of the gain was not measured by itself.

## Cost

The primary's CPU for each put, in µs, in batches of 1,000 with 100,000 remembered filters. Each is one run on a busy machine, and figures for the same work differ by a third or more.

| the put is older than | 0.5.0 | sets of fields | trie |
| --- | --- | --- | --- |
| No filter | 79 | 61 | 61 |
| Some filter by product | 52 | 87 | 58 |
| And one by tag, of which it has 10 | 53 | 104 | 78 |
| And 224 by product and an attribute | 40 | 1,298 | 66 |

The 100,000 filters take 5.5 MB, and stay until the floor passes them, as tombstones do.

**Tests.** Seven cases of `DeletedFiltersTest` failed before. They replace the one that pinned the two old limits. `ReplacedProductsTest` now sends `all` and attributes.
