# The changes of earlier releases

This is the rest of [the changelog](../CHANGELOG.md): what 0.6.0 added and mended, and what to change when you come from a release before 0.5.0.

## 0.6.0

### Added

- [Follower clusters](../docs/followers.md): `init --follow`, `cluster up --follow` and `tessera promote`, with `--accept-data-loss` after a disaster. A follower may have another number of partitions.
- [Vector search](../docs/vectors.md): a `vector` field, and `similar` in a search.
- [A shop's own ranking](../docs/own-ranking.md): `score` formulas, LightGBM and XGBoost models, stored presets and rules, `spread` and positions. A boost can map `values` to points, and bring its own `candidates`.
- [A feed of changes](../docs/changes.md): `since` in an export, and `tessera export --since`. The token of an export with a filter or `fields` is longer.
- A search's [`in`](../docs/text.md#choosing-fields) chooses its fields, a synonym rule may name a `language`, and a field takes [29 more languages](../docs/text.md#languages).
- A [facet](../docs/search.md#facets) takes a `depth`, and a `q` to search among its values. Under `distinct`, `members` gives each hit's variants.
- [`/v1/suggest`](../docs/matching.md#corrections-and-suggestions) completes a query without its hits, and `"profile": true` [shows where a search's time went](../docs/search.md#profiling-a-search).
- [`at_most` and `dry_run`](../docs/conditional-writes.md#guarding-against-a-wrong-filter) guard a write.
- [Clients for Python and JavaScript](../docs/client.md#python-and-javascript), and [an image and a Helm chart](../docs/deployment.md#on-kubernetes).
- [`--cluster-name`](../docs/deployment.md#several-clusters-on-one-ensemble) lets clusters share their coordinators.
- `tessera-bench` has a second workload of results pages, `bazaar`, and `--variant unique`. `capacity` measures flat out and at 70% of that, and checks every answer's hits.

### Changed

- Real results pages are [1.4 times as fast](../docs/performance.md) as in 0.5.0, but plain searches are slower, at about 0.88 times.
- With `typos` and `"match": "most"`, as in the `shopper` preset, a word that 10 headlines have gets no typos. So `walnut tablet` gives up a word, and does not take "Walnut table" for a full match.
- Under `distinct`, [the window and the counts that rule out typos go by groups](../docs/search.md#one-hit-for-each-product-or-seller), so one product's variants hide no others. Such a search may have more matches, and counts of products go past 10,000.
- A node remembers what recent words and queries match, also with synonyms. So the Java client, `deploy/haproxy.cfg` and [large partitions](../docs/partitions.md#reads) send the same `q` to the same node.
- Identical searches that overlap in one snapshot are computed once. A node waits out a backlog of 0.25 s before it sheds reads, and its background work gives way sooner.
- Highlights, phrases, a filter's `words`, stems and synonyms take less time. Excluding up to about 3,900 sellers no longer makes a search heavy.
- Large merges no longer hold up the log's syncs, and hold up a replica's searches less. An index of over 30 GiB merges up to 12 GiB at once.
- The manual is a third as long, and has a [tutorial](../docs/tutorial.md). Rare cases that it leaves out are as in [the manual of 0.5.0](manual-0.5.0/README.md), unless they are listed here.

### Fixed

- A product's late message no longer puts a removed variant back.
- The Kafka sink notices when Kafka has lost records together with the commits that name them. It no longer takes a transaction's marker for a compacted record, or a fast clock in a replay for lost records. A Kafka partition without a leader holds up no other, and Confluent Cloud's least segment size is met.
- With partitions, a best-effort backup has its batches' idempotency keys, so a repeat after a restore is not applied again.
- After a jump of seq, `settle` still says `never_applied` of a key that was refused before it, and `keys_kept_ms` grows on an idle cluster too.
- A primary no longer exits if its lease ends, or its standbys fall silent, just as it takes in a batch.
- A leader that is short of CPU, or has slow syncs or a slow link, hands over, as does a far node that took over too soon. A node with a slow disk [leaves the rotation](../docs/monitoring.md#health-checks).
- A node that is short of heap keeps the snapshot that another is reading.
- `recover` can give up a batch that fits no standby's quota, standbys notice a raised quota, and deletes free room under one. With one partition, a delete on a full disk waits up to 1 s for a merge's room.
- A page under `relevance` is in order of score. A match by a joined or split word, or by another ending, no longer puts all exact matches first.
- A synonym counts towards the 10 matches that rule out typos and given-up words. So with trousers and a rule for them, `pants` finds no plants. A new rule may now take near matches away.
- `most` shows no listing that has only stop words of some language, such as the "van" of `van rack`.
- A suggestion begins with what was typed, or with `corrected`, so `dres` no longer suggests `dre`.
- Under the `shopper` preset, `-NEW-` is text, and a pasted title such as `Galaxy S24 -puhelin` finds its own listing. `relevance` scores a mixed number as one word.
- Analysis 6 finds Turkish possessives, words with the Arabic article or a Persian half-space, the parts of Dutch and Nordic compounds, `µF`, `Ω` and long codes however they are grouped. It reads escaped HTML as HTML, and `1/2"` puts its own size before `1-1/2"`.
- `import` reads MongoDB's wrapped values in points, lists and attributes. With `--patch`, the column `Specs.Colour` sets the stored `colour`.
- `backup take` works with archived objects, Ceph's tags, lost answers to uploads, keys that may not list uploads, policies that demand encryption, and single sign-on.
- The dashboard works with a key that has a rate, and while a partition is lost. The demo waits for a partition that is down.

## 0.5.0

This release fixed bugs. Swapped addresses, failed links, slow or full disks and failing name servers no longer stop a cluster or tear a batch. Partitions recover without a backup,
the Kafka sink loses no change when keys move, and a guess at a word never hides, changes or deletes a listing. [The full list](manual-0.5.0/CHANGELOG.md) covers every release up to this one.

### What you may have to change

- With partitions, look for [misplaced listings](../docs/partitions.md#misplaced-listings) in `tessera status`, and run `backup verify`.
- After a power cut, three nodes of four wait for the fourth. Start it, or run [`recover`](../docs/recovery.md). That may now ask for `--new-cluster` or a `--give-up`.
- If the coordinators' data was ever lost under 0.3.0 or earlier, the cluster may wait. Run `recover --new-cluster`.
- Seq jumps when disks come back old, empty or damaged, so compare seqs only by size. A repeat of a batch that a recovery gave up gets `write_lost`: write it anew, under a new key.
- `backup take` checks every backup that it keeps, and so downloads those in an object store. It exits with 1 until you remove a damaged one.
- The Kafka sink's default versions are timestamps. Upgrade the cluster first, and give the sink [its new rights](../docs/kafka.md). Stop the connector, replace the plug-in on every worker, and resume it with its offsets. After a restore, leave the offsets alone.
- The sink needs a report of errors under `errors.tolerance=all`, and `min.compaction.lag.ms` for patches. A null in a struct no longer removes a field. Its versions have origins, which earlier clients and commands refuse.
- In Java, call `settle(key, firstTry)` for a key of your own.
- A filter's `words` needs its stop words, and phrases and minus signs take no stems. To delete by part of a compound, search and then delete by id.
- Versioned deletes get 503 once tombstones take their share of the disk, so set a [version unit or floor](../docs/versions.md#the-version-floor).
- A sort by distance with two centres in `filter` gets 400. Move one to `scope`.
- Give `import` all of the `--from-line` that it printed. It needs `--points lonlat` for points with the longitude first, `--decimal FIELD=point` for `48,14`, and `--currency` for misfits that have one.

## 0.4.0

This release added partitions, groups of four, the `shopper` preset, scopes, phrases, places, suggestions, the Kafka sink, backups in object stores and keys for browsers.

### What you may have to change

- Give each `PUT` or `DELETE` of a listing an `Idempotency-Key` or a version. A `PUT` of synonyms without `if_since`, and a `DELETE` of a re-index, need a key too.
- Use `/v1/listings?id=ID` for a write whose body has no `id`, and for an id with a slash or a `.` or `..` part.
- Replace the `version` beside an `add` with [a key or an `if`](../docs/conditional-writes.md#adding-to-a-number).
- Tombstones no longer expire by `--keep-deletes` alone. To lower a listing's version, delete it with `"forget": true`.
- The Java client settles a doubtful write before its next one, so a later `repeat()` may be refused as `settled`. Write it anew.
- [Joined and split words](../docs/text.md#joined-and-split-words) always match, so totals may rise. Select listings by `filter` where the exact set matters.
- Highlighting very many long texts in one page gets `too_large`.
- `tessera search` uses the `shopper` preset for its table. Give `--preset none` for the old one.
- `import` rejects more doubtful rows, and each message names the option to give. It also rejects an export's rows whose listings have since been deleted, which `--no-versions` brings back.
- Four nodes or more have three standbys, so give every node a disk that syncs quickly. Writes stop after 30 s if the coordinators' quorum and a standby are lost together, so spread the coordinators over zones.
- `recover` needs a member of the old group, takes 33 s longer, and needs `--give-up` for every machine that is off.
- A restore makes [a new cluster](../docs/backup.md#restoring), where `at` and `if_since` need a token. An earlier `backup take` would remove its backups' files. You may delete `restore-EPOCH` files.
- A lower `max_lag_ms` takes a seq, and is pending until the old limit has passed.
- If an `init` of 0.1.0 or 0.2.0 has run but no node has started, empty the coordinators and run the new `init`.
- Log lines have [new class names](renaming.md#old-and-new-names).

## 0.3.0

This release fixed lost hits, late writes, stops on full or hung disks, and unsafe recoveries and imports.

### Damage that the upgrade does not mend

- A change of the schema that was cancelled within seconds of a takeover, and asked for again, may have indexed the patches of those seconds wrongly. For a changed number field, any re-index that changes something mends it.
  For an added field, those listings have the member twice, and `tessera export` stops at the first. Find them with `POST /v1/export`, and put each again with the second value. Also put again any listing from which a patch removed that field in those seconds.
- A misfit that `add` overwrote comes back only from a backup or from your feed.

### What you may have to change

- Take today's [proxy configurations](../docs/deployment.md#behind-a-proxy).
- Send no body with a `GET` or a single `DELETE`, and no `%2C` between the ids of `pinned` or `explain`.
- Keep a write's connection open until its answer, and use a new idempotency key after a 400, 412 or 413.
- In a write's filter, replace `{"price": {}}` with `{"price": {"exists": true}}`. Split a batch that reads over 256 MiB of listings.
- `q` must be the same text on every page, and a cursor with synonyms can be 2,000 characters longer.
- Relevance scores count `words` differently, so check your boosts and weights.
- In Java, `Writer.close()` throws if any operation was dropped, and `search(List)` refuses a cursor beside a `fresh()` query. A client refuses a cluster with a new id until it connects again.
- `import` refuses a file in which some rows lack values that their listings have, unless it has `--patch` or `--replace`. It rejects prices such as `45k€`, `N/A` in XML without `--null`, and an empty pipe.
- Give a new export only to the new `import`, since an earlier one misreads its marks. `export` refuses `--fields FIELD.NAME` and filters with `!=`.
- Before you replace the authority on your own ZooKeeper, run every node of the new release once under the old authority.
- Snapshots get seven eighths of `--max-pinned-bytes`, so raise it if it was tight. A heap under 2.5 GiB takes [fewer connections](../docs/limits.md#one-node). A node that is started without `bin/tessera` needs `bin/jvm.options`.

## 0.2.0

This release added nested filters, attributes, relevance, highlights, `distinct`, languages, re-indexing, preconditions and writes by filter.

### What you may have to change

- `--index-memory` covers stored listings too, and its default is larger. Add what you left for the page cache, and set it on nodes that share a machine. Give a primary 4 GiB of heap to parse on eight cores.
- `backup take --dir s3://...` of 0.1.0 wrote to a local folder named `s3:`. Look there for backups that you believed were remote.
- A disk that 0.1.0 filled completely needs room for one segment to recover.
- `If-Match` and other conditional headers were ignored, and now get 400.
- `most` counts matches before the filters. Put a standing filter, such as one seller, in `scope`.
- A dead node stays listed until you `remove` it. `/health/ready` also fails on a strained node, so restart nodes only on `/health/live`.
- A far zone holds no standby while two near nodes can, and your own ZooKeeper must allow `srvr`.
- Epochs need 64 bits.
- In Java, a null member of a record or bean no longer removes its field, a second sort throws, and `Written` has a further component, `matched`.
- `import` checks the whole input before it writes, and needs `--decimal`, `--null` or `--apostrophes` for doubtful values. Exports carry versions unless you give `--no-versions`.

## 0.1.0

The first release had one primary with replicas, snapshot reads and exports, automatic failover, backups, TLS and the Java client.
