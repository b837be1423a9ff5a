# Trying to break guarded writes, own ranking, the new words and the clients

A model that wrote none of these read their code and tried them on real processes: three nodes, and two partitions of two. It had about half an hour.

## Found

| find | outcome |
| --- | --- |
| A write by `words` selected another date, range or code, half of an Arabic number, or another Arabic word | [Mended](bugs/regrouped-code-deletes-listing.md) |
| `undefined` widened a JavaScript client's write, and `after: null` gave stale reads | [Mended](bugs/undefined-widens-a-write.md) |
| Two valid rules together got a search refused | [Mended](bugs/rules-together-refuse-searches.md) |
| With `newest`, a page under `spread` or positions skips an unchanged listing if an earlier one was deleted | [Mended later](bugs/composed-pages-skip-with-newest.md) |

The cursor of a composed page holds an index. We thought of finding its listing again in the new order, and going on from there. Pages would then no longer start where `spread`'s runs do,
so a page could pass its cap, and a paid slot could move, repeat or be skipped. It also fails when that listing is the one that changed. It was not built.

**`RandomRankingsTest` did not hang, but ran out of heap.** With 36 seeds, six at a time in 4 GiB, two of two runs ended early, with 25 and 31 passed. The one that we read had an `OutOfMemoryError`.
Each simulated partition has a node's caches, with 32 MiB of `TextVerdicts`, and `Comparison` kept 16 partitions for each of six snapshots. It now drops them at each check, and one run passed all 36. A node has one such table.

## Held

- **`at_most` and dry runs**, on 120,000 listings under other writes, in both layouts: patches of text and of numbers, versioned deletes, `forget`, several lines, `invalid=skip`, keys and bad values. None changed anything, or left a filter remembered.
  Nor did they while a primary or a builder was killed or a primary paused, through a follower, or beside 0.5.0 with either release as primary. A primary of 0.5.0 skips and reports a line with `at_most` under `invalid=skip`.
- **Formulas** with NaN, infinities, the extremes of each type and absent values, and `spread` with pins, slots and `distinct`: all pages were the same in both layouts, and had no listing twice. A cursor kept its preset after a change, and got 400 with `newest`.
- **A restricted key** reached no hidden field or listing through a preset, rule, formula, list, `in` or `/v1/suggest`.
- A gzipped export, and a second cluster under `--cluster-name` whose nodes had the first one's names.
- The clients' retries, settling and exports were read, and their methods called. We found no way to apply a write twice. We put no faults to them beyond `AllClientsIT`'s.

## Leads

- A stem selects, as the manual says, and Turkish ones are coarse. `kap` selected "kapı" in analysis 5 too. In 6, `kol` also selects "koli", and `kat` "kadı". The other new stemmers were hardly tried.
- `10 mΩ` selects "10 MΩ", since case never counts.
- Both clients read a decimal of over 15 digits as a float, so a get and a put of it would round it.
- `changes` with no token gives a whole export, which has no deletes.
- Not tried: tree models, a ranking under a changed schema, a mixed cluster with partitions, and the cost of the largest formulas.
