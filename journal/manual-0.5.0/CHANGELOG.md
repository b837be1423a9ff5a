# Changelog

## 0.5.0 (`ddf90802`)

A cluster of 0.4.0 takes it [one node at a time](replication.md#rolling-out-a-release). An older cluster must stop all its nodes
and start them on this release, and the steps of the releases between apply too. Data directories and backups of every release open as they are.

A minute after the last node is upgraded the formats rise to log 5 and wire 4. From then on earlier releases refuse the data directories and new backups, so take a backup first.
The rise takes a seq, and the changes of matching below begin there. Only the new cuts of German compounds need a re-index.

### What you may have to change

| if you | now | do this |
| --- | --- | --- |
| Have partitions | 0.4.0 could store listings, or a backup's files, in the wrong partition after addresses changed. | Upgrade the partitions' nodes first. Then look for [misplaced listings](partitions.md#misplaced-listings) in `tessera status`, and run `backup verify`. |
| Expect three nodes of four to go on after a power cut | They wait for the fourth, which may have the only copy of a write. The primary's group also waits for enough of each partition. | Start it, or run `tessera recover`. |
| Run `recover` with partitions | It is refused after a lost record, and while too few nodes of a partition answer. | Use `--new-cluster`, with every named node on this release. |
| Run `recover` after moving every remaining member to another machine | It is refused, since the originals may still be at work. | If they are no copies, add the `--give-up` that it names. |
| Come from 0.3.0 or earlier, with a record that was once lost | The cluster waits. | Run `recover --new-cluster`. |
| Repeat or settle a batch that a recovery gave up with a piece or a partition's writes | It gets `write_lost`, where it got 200. | Write it anew, under a new key. |
| Read `never_applied` after a recovery, a restore or a jump of seq | It is false for earlier tries, whose keys may be lost. | Read the listings. |
| Expect seqs without gaps | Seq jumps when a commit set has restarted with an empty, damaged or plainly old disk. | Compare seqs only by size. |
| Come from before 0.4.0, and the coordinators' record was ever lost, or copied without its version | It counts as lost. | If the cluster waits, run `recover --new-cluster`. |
| Back up to an object store | Those backups have format 3, which 0.4.0 cannot restore. `take` downloads every backup that it keeps, to check it. | To be able to go back, take one with 0.4.0's command first. |
| Keep a damaged backup | `take` makes its own, names the damaged one if it cannot mend it, and exits with 1. | Remove it. |
| Run the Kafka sink | Its default versions are timestamps, so 0.4.0's sink cannot feed that index again. | Upgrade the cluster first. Allow the sink's consumer `DescribeConfigs` and [a topic of its own](kafka.md). Stop the connector, replace the plug-in on every worker, and resume it with its offsets. If 0.4.0 dropped moved keys, [start over](kafka.md#starting-over) on an empty cluster. After a restore, leave the offsets alone. To move them ahead, set `accept.gaps.until`. |
| Run the sink with `errors.tolerance=all` and no report of errors, or on compacted patches | It fails, where it lost records unnoticed. | Name a dead-letter topic. Set the topic's `min.compaction.lag.ms`. |
| Export versions that the sink wrote | They have origins, which 0.4.0's Java client and command refuse. | Use this release's. |
| Remove a field by a null in a struct, with `operation=patch` | The field stays. | Send JSON or a map. |
| Call the Java client's `settle(key)` for a key of your own | It throws `OutcomeUnknownException` if it finds no write. | Call `settle(key, firstTry)`. |
| Filter by `words`, a phrase or a minus sign | `words` needs its stop words. A phrase and `-word` need the word itself, and take no stem. In a write, a part of a compound selects nothing. | See [what each matches](search.md#words). To delete by a part, search and delete by id. |
| Have German text | [Analysis 5](text.md#analyses-4-and-3) cuts more compounds: `stuhl` finds "Klappstuhl". A new cluster has it, and earlier releases cannot read its schema. | Run `tessera reindex` once the formats have risen. |
| Keep versioned deletes without a floor | They get 503 once they take [their share of the disk](versions.md#room-on-the-disk). | Set a version unit or a floor. |
| Sort by distance with two centres in `filter` | The answer is 400. | Move one to `scope`. |
| Convert misfits that have a currency | They are rejected, since the field's other values may have another. | Give `--currency`. |
| Resume an `import` | `--from-line` has a checksum, as in `113000:5f0c19ae`. A bare number skips nothing of a pipe. | Pass all that was printed. |
| Import points with the longitude first, or written like `48,14` | The doubtful rows are rejected. | Give `--points lonlat`, or `--decimal FIELD=point`. |

### Fixed

- **Addresses.** A node acts only on messages that were meant for it. When nodes exchanged addresses, a batch could be torn or misplaced, a backup could have one partition twice, and the nodes might never rejoin.
- **Links.** One failed or flapping link, a one-way cut or a wrong MTU no longer stops the cluster. `trouble` names the link, and `can_lose_nodes` counts it. With partitions, an isolated standby deposes nobody.
- **Without the coordinators,** a standby that restarts or copies the index no longer stops the cluster, nor does a member that cannot reach them.
- **Room.** A disk with a few MiB free goes on merging and takes deletes. Remembered deletes cannot fill a disk. One odd version no longer lets a mistyped floor or unit bar new listings. A batch that fits no standby's quota is dropped after a restart too; for that a large commit takes one more sync.
- **Name servers** that fail or hang stop no write and no takeover. Coordinators with slow disks keep their quorum.
- **Last copies.** A node whose disk is mounted late rejoins, and keeps an unanswered write in `doubted-*`. A node keeps a damaged or passed log until it has a whole copy, and so needs room for both. A takeover waits for a damaged log that goes furthest. Two old disks lose no write that a third member has. A node that returns with a lost write keeps it, and serves nothing.
- **Second histories.** None begins from a copied disk under the original's host name, a group that died as it listed a standby, or a record that an old release wrote again.
- **Recovery with partitions** no longer stops the cluster, splits its configuration, gives a seq twice or leaves two primaries. `--new-cluster` and `--give-up` work there, so a partition's loss needs no backup, even just after a restore. A restarted partition waits for the primary's group.
- **After a restore or a loss,** nodes go to their right partitions, and every group judges inherited tokens alike. The coordinators keep a recent commit, so seq jumps even if all disks are old.
- **Damaged logs.** A bad header or a power cut no longer hides a damaged record, and a bad checksum is mended. `recover --give-up` of a segment that had been merged no longer ends the node.
- **Far zones.** A failover no longer moves the primary to a far region for good.
- **Status.** `status --wait` goes on while a leader cannot commit, even a full one, and the dashboard is red while a group's standbys are all full.
- **Slow and full disks.** A primary or builder with a slow disk hands over. A partition that cannot commit holds up the others for 4 s, not 60. A large batch leaves the room that deletes need to free it. One nearly full standby fails no backup, and a change of the schema without room is refused or given up.
- **With a partition down,** other writes go on until `--max-lag`. They stopped after 4,095 batches or 8 changes of the configuration.
- **Backups.** `take` copies no partition from a lost history, reuses no damaged object, and no late request or earlier release removes its files. It survives lost answers, slow puts, Object Lock, a key's rate and what killed runs left. `--best-effort` backs up a cluster that waits.
  `take --keep` spares those with writes that the cluster has lost. A restore makes no second jump in seq, knows just which writes were given up, and an old backup can be cloned into partitions.
- **Writes.** `settle` no longer calls a write unapplied whose key a recovery or restore lost. With partitions, a batch that was refused as not applied could be applied. A write by `{"$not": {"seller": ""}}` is refused.
- **The Kafka sink** loses no change when partitions are added, the topic is replaced or versions tie, since the index keeps each version's origin. It writes again what a restore or a recovery lost. It fails, and names the cure, if records that it needs are gone or below the version floor, Kafka has lost some that it wrote, the cluster is another, or a dead letter is refused.
- **The Java client** never calls an applied write unapplied. It commits a slow write by filter beside other threads, and sends deletes to a full disk.
- **`words`** reads HTML as a listing does, and in a write `1.5` does not select "1.500".
- **Phrases and minus signs** read numbers, elisions, long vowels, tone marks and unit marks as the index does, and a guess never hides, changes or deletes a listing. A hyphen of ordinary writing is text. Pinned listings obey both.
- **Parts of words** take plurals, stems and synonyms: `kamera` finds "Digitalkameras", `damenjacke` "Damenlederjacke", and `weinglas` "Gläser für Wein". Synonyms replace both characters of a run of two. A write by `$not` of `barstool` spares "Bar stool".
- **Searches.** Every suggestion finds a listing. A `newest` cursor is refused once its scores or its matching have changed. Both releases give one answer during an upgrade. A key's scope takes nothing from a search's limits.
- **`import`** skips no row of a changed input, rejects `99¢` and `09:30-10:30`, lists rows that applied in part, keeps XML's entities from vanishing, reads exponents and quoted numbers in points, and advises only a fitting unit of time.
  `--split` and `--map` apply to held patches. It sets the floor through any node, and never over rejected rows. An export imports though a held patch is nested to the limit, or a currency is an object or a list.
- **Large requests.** One seller's patches hold up no other's put. With partitions too, floods of patches and of writes by filter are shed, and batches that fit a builder's heap take turns. Many phrases stall no shoppers. Settles, rejected lines and `distinct` cannot fill a heap, and a flood of settles gets `overloaded`.
- **Snapshots.** A node that has just copied the index serves older cursors too. A read on a cut-off node gets its whole lease, so a silent node holds snapshots for `--max-lag` longer.
- **Reads with partitions.** Large answers and wide facets are not refused, and many synonyms make no search heavy. An export has no deadline, waits for no slow one, and is not cut when nodes join.
- **The dashboard** names in red a partition that cannot commit, shows the total of listings, and keeps its key when a wrong one is typed.
- **Operating.** `schema add` counts misfits though that outlasts a snapshot. A `--transient` node frees its place in a partition, and a partition mends itself from a backup's file. Large steps of a clock cannot prolong a lease. A coordinator exits if its directory cannot be synced. `secrets add` refuses to pass the file's limit of 1 MiB. A replaced primary no longer reports lost writes.

## 0.4.0 (`b0401fef`)

A cluster of 0.3.0 takes it [one node at a time](replication.md#rolling-out-a-release). A cluster of 0.1.0 or 0.2.0 must stop all its nodes
and start them on this release, and the steps of the releases between apply too. Data directories and backups of every release open as they are.

A minute after the last node is upgraded the formats rise. From then on earlier releases refuse the data directories and new backups, so take a backup first.

### What you may have to change

| if you | now | do this |
| --- | --- | --- |
| Send a `PUT` or `DELETE` of a listing with neither a key nor a version | It is refused, since a proxy may repeat it. | Before the upgrade, add an `Idempotency-Key` with a new value for each write. |
| Write to `/v1/listings/ID` with no `id` in the body | It is refused, since a proxy may rewrite the path. | Before the upgrade, change to `/v1/listings?id=ID`. |
| Read by a path whose id has a bare `/`, or an empty, `.` or `..` part | It is refused. | Use `/v1/listings?id=ID`. |
| `PUT` synonyms without `if_since`, or `DELETE` a re-index or added fields | It needs an `Idempotency-Key`. Earlier releases' commands and `NodeClient` send none. | Add one, or use this release's commands and client. |
| Repeat a write after `OutcomeUnknownException`, while the same Java client makes others | The client settles it before its next write, so the repeat may throw `RefusedException` with the code `settled`. | Write it anew, under a new key. |
| Lower `max_lag_ms` | The change takes a seq, and is in `pending_limits` until the old limit has passed. `tessera set` waits for that. It is refused until the formats have risen. | Wait until `GET /v1/config` has it in `limits`, or pass `--no-wait`. |
| Give deletes a version, or delete listings that have one | No time forgets them, and each takes some 50 bytes. `--keep-deletes` alone does nothing. | Once the formats have risen, set [`--version-unit` or `--version-floor`](versions.md#the-version-floor), or leave them the room. |
| Lower a listing's version by deleting it and waiting | The put stays stale. | Give the delete `"forget": true`. |
| Send `add` with a `version` | It gets `invalid_request`. | Before the upgrade, use [a key or an `if`](conditional-writes.md#versions). |
| Use this release's `import` or `Operation.restore` for rows with versions | A primary of an earlier release refuses them. An earlier `import` rejects the row of an export's version floor. | Upgrade the nodes first, and use this release's `import`. |
| Sell listings with footnotes or trade marks, such as "waterproof¹" | [Analysis 4](text.md#raised-marks) finds their words. A new cluster has it, and earlier releases' commands cannot read its schema. | Upgrade the commands, and run `tessera reindex` once the formats have risen. |
| Import a table with backslashes such as `\n` or `\,`, or codes such as `4.1E+12` or `1-Mar` | Those rows are rejected. `="007"` is read as `007`. | Give `--backslashes unescape`, `woocommerce` or `keep`. Save codes as text, or give `--trust-codes`. |
| Import `1.200` or `01/02/2026` that only another column explains | Those rows are rejected. | Give `--decimal` or `--dates`. |
| Import a file, other than an export, whose column outside the schema names several currencies or units | The file is refused. | Give `--currency`, or rename the column with `--map`. |
| Import an export after some of its listings were deleted | The rows whose listings stay absent are rejected, so the exit status is 1. | To bring them back, give `--no-versions`. |
| Highlight many long texts in one page | Past a limit of work it gets `too_large`. | Ask for as many hits as that says. |
| Restore a backup | It is a [new cluster](backup.md#restoring) with another id, and seq goes on from the backup's. All its nodes must run this release. | Reconnect the applications, and compare no seq with one from before. `restore-EPOCH` files can be deleted. |
| Give `at` a number, in a cluster that this release has restored or founded | It is refused, unless the snapshot's `token` is beside it. So is an earlier release's `tessera export`. Tokens, cursors and the Java client's exports work. | Give `at` the `token` that the read returned, as with `Query.at(String)`. Use this release's commands. |
| Send `if_since` to such a cluster | It is refused, unless it is 0. | Send the `token` of the same `GET` beside it. |
| Back up such a cluster | Its backups have format 2. An earlier `take` of the old cluster would remove their files. | Use this release's `backup` for that directory. |
| Rely on which listings a `q` finds | [Joined and split words](text.md#joined-and-split-words) always match, after the exact matches, so totals may rise. Other endings, and parts such as `out`, count only in the headline. Synonyms no longer rule out typos, nor keep `most` from giving up words. | Select listings by `filter`. |
| Page or export with a `q` during the upgrade | A [cursor](api.md#cursors) gets 400 from the other release if the two may find other listings. | Start again from the first page. |
| Read the table of `tessera search` | It forgives typos and stray words, and sorts by relevance. Nodes of earlier releases refuse that. `--json` is as it was. | Give `--preset none`. |
| Run `tessera recover` | It needs the primary or a standby, with its data and at its old peer address, and waits 33 s for the old primary's [lease](replication.md#when-the-cluster-waits). Every machine that is off needs `--give-up`. | Send it to a node of this release, and allow it a minute more. If no member of the group is left, add `--new-cluster`. |
| Lose the coordinators' data, or restore it from a backup | A whole group that returns with its data goes on by itself. A plain `recover` is refused. | If a member is gone, use `recover --new-cluster`. |
| Run four nodes or more | Once the formats have risen there are three standbys, and a commit needs two. Two of them with old disks at once can lose a write. | Give every node a disk that syncs quickly. Empty a node rather than restore its disk. |
| Lose the coordinators' quorum and a standby together | Writes stop after 30 s, and reads `--max-lag` later, until either is back. | Place coordinators so that no single failure takes their quorum. |
| Have run the `init` of 0.1.0 or 0.2.0, and not yet started nodes | The cluster does not begin. | Empty the coordinators, and run this release's `init`. |
| Filter the log by the class that each line names | Many classes are renamed. | Use the [new names](../renaming.md#old-and-new-names). |

### Added

- [Partitions](partitions.md), for a catalogue that no one machine holds: `--partitions` for `init`, `restore`, `cluster up` and `demo`, and `--partition` for `node` and `restore`. Any backup restores into any number.
- `recover` works with partitions, [one group at a time](partitions.md#when-a-group-waits).
- Four nodes or more [survive the loss of any two, or of a zone](replication.md#what-is-survived-without-an-operator). `/v1/cluster`, `tessera status` and the metrics say what could be lost now.
- A [Kafka Connect sink](kafka.md), and [backups in object stores](backup.md#in-an-object-store).
- [Keys for browsers](security.md#keys-for-browsers), with a scope, fields, origins and a rate.
- [For containers](deployment.md#in-containers): `node --transient`, and a coordinator's command need never change.
- [`Server-Timing` and a log of slow requests](monitoring.md#slow-requests), and a count of the searches that match nothing.
- A batch can [skip its invalid lines](api.md#skipping-invalid-lines), and `or_equal` lets a [backfill](versions.md#backfills) apply.
- When the primary's link is full, its standbys [pass merges' files to each other](replication.md#how-merges-reach-the-replicas). `tessera_merge_debt` shows how far merges are behind.
- Reads go on while the primary has no standby, and when either of two nodes is lost.
- [`"preset": "shopper"`](search.md#search) is one word for most of the words, typos and relevance. Send it once every node is upgraded. Such pages [take less CPU](../near-matches.md).
- [Ramps and `candidates`](ranking.md#freshness-and-other-values) rank by freshness or price. [`also`](ranking.md#hits-from-a-vector-engine) joins a vector engine's hits to the matches.
- [`scope`](search.md#a-country-or-a-shop) searches a country or a shop as if it were the whole catalogue. Nodes of 0.3.0 refuse it.
- Filters take [`words` and `phrase`](search.md#filters) of one field. A shopper may type [`"table lamp"` and `-leather`](search.md#words).
- A field of type `point` is [filtered, sorted and boosted by distance](search.md#places). A cluster takes one once its formats have risen.
- A facet takes [`buckets`, `prefix`, `limit` and `distinct`](search.md#facets-for-a-sidebar).
- [`suggest`](matching.md#corrections-and-suggestions) says what a typo became, and completes the query.
- The dashboard suggests queries, fits a phone, and turns the page after its snapshot has gone.
- The benchmark has [a shop's results pages](benchmarks.md#a-shops-results-pages), and takes your own text and queries.

### Fixed

- `recover` could pass a primary that was cut off or paused, and lose writes that it went on to acknowledge or that only it held.
- Stale or empty nodes could begin a second history after the coordinators came back with old data, or with an old release's `init`.
- A cut-off node was ready until it refused reads, and a busy zone could pass for a far one. A node that starts or takes over is fast sooner.
- While the coordinators were down, a step of the primary's clock stopped writes for 8 s.
- One listing with "toybox", or a new synonym, hid every "toy box" from `toybox`.
- Synonyms lost stems, umlauts, units and compounds, and failed inside Japanese, Chinese, Korean and Thai text. A later page could lose the synonyms of a typo.
- Highlights marked tags, hidden text and parts of numbers, and missed some spellings.
- `import` dropped equal repeats in XML, and its `--null` and `--split` missed nested values.
- A write whose client had given up could undo a later write by filter, or any later write while the schema changed.
- A write by filter with slow conditions held up all other writes, for minutes at worst.
- The batches of a node that had died made the primary refuse other writes for 4 s. Short patches of long listings could queue far too much work.
- A restore could reuse the seqs of an earlier one, and `recover` could erase a working group that no log named. Both now make a cluster with an id of its own:
  see [`recover --new-cluster`](replication.md#a-new-cluster).
- Writes that had waited in a paused node could undo newer ones, if there were thousands of connections or a TLS handshake spanned the pause.
- A Java client's interrupted write could land after its next. Any client can rule that out with [`POST /v1/writes/settle`](api.md#settling-a-write).
- Behind a proxy that decodes paths, the Java client's `get` of an id such as `a%41` could return another listing.
- Safe requests were refused for bearing `X-Forwarded-For` or another mark of a proxy.
- A node that could reach all but the primary failed every write. A failover just after a handover held writes for 5 s.
- Large searches could get 429 for memory that was only garbage.
- A replica that was cut off could serve past a lowered lag limit.
- A put that came after `--keep-deletes` brought its listing back. A disk full of remembered deletes stayed full, and an export of many held values did not import on equal disks.
  What an earlier release has forgotten stays forgotten, and the deletes that it took expire until the formats rise. A version floor keeps their late puts out too.
- Damage that several nodes shared, a damaged checkpoint, a lost `identity` or a missing log file could make them give up their logs.
- With two zones a standby could stay in the primary's, whose loss then stopped the cluster. A serving node that only the coordinators had lost was called `missing`.
- `--version` named the wrong release. It and the jars now have the release's number.
- After a forced recovery, `backup take --keep` removed the backups that held what was given up.
- A flood of costly exact counts had other shoppers' searches shed. It now gets a bounded share of a node.

## 0.3.0 (`b0245f45`)

A cluster of either earlier release takes this one a node at a time.
A minute after the last known node is upgraded the log format rises to 3. From then on the earlier releases refuse the data directories and new backups, so take a backup first.
Coming from 0.1.0, the steps of [0.2.0](#020-7a438ea) apply too.

An upgraded cluster keeps its analysis. Some fixes of text change the stored words, and need [analysis 3](text.md): run `tessera reindex` once the formats have risen.
A cluster that a listing's text, many attribute names or a large record has stopped heals when its nodes are upgraded.

### Damage that the upgrade does not mend

- **A change of the schema that was cancelled within seconds of a takeover or handover, and asked for again,** may have indexed the patches of those seconds wrongly.
  - For a changed number field the stored listings are right. Any re-index that changes something mends it, such as to one more decimal place and back.
  - For an added field, those listings have the member twice, and `tessera export` stops at the first. `POST /v1/export` gives them all. Put each again, with the second value.
    Also put again any listing from which a patch removed that field in those seconds.
- **A value that `add` overwrote** because it did not fit its field comes back only from a backup or from your feed.

### What you may have to change

| if you | now | do this |
| --- | --- | --- |
| Use a proxy that speaks HTTP/1.0, or adds `Via`, `Forwarded`, `X-Forwarded-For`, `X-Real-IP` or `X-Varnish` | Forms of request that a proxy's defaults make unsafe are refused, with the safe form. | Before the upgrade, take [the configurations in `deploy/`](deployment.md), or have a safe proxy send `Tessera-Proxy-Safe`. |
| Use Varnish | A write or change without a deadline is refused, also from earlier releases' Java clients. So is a `GET` of a search, a listing or the configuration. | Before the upgrade, take [the VCL in the manual](deployment.md#behind-a-proxy). |
| Use HAProxy | Without `option abortonclose` it hides that a client has left, so a late write may be applied. So it may on kept connections, after HAProxy has stood still. | Take `deploy/haproxy.cfg`. |
| Send a batch again under its key after a 400, 412 or 413 | The key gives the same refusal, or `key_reused` for another body. | Use a new key. |
| Close a connection, or its sending side, before a write is answered | The write may not be applied. A write by filter is dropped. | Wait for the answer, or repeat it under its key. |
| Send a body with a `GET`, or with a single `DELETE` | The answer is 400. | Use parameters, a `POST`, or a batch. |
| Write by a filter such as `{"price": {}}` | It is refused. | Use `{"price": {"exists": true}}`. |
| Send a batch whose lines read over 256 MiB of listings | It gets `too_large`. | Split it. |
| Export with `"deleted": true` | [Patches that wait for their put](versions.md#exports) come on cursor lines, which earlier releases' clients pass over. Their `import` rejects such a row of a file. | To carry them, use this release's commands or client, once every node is upgraded. |
| Import or restore an absent listing's patches while the primary is of an earlier release | Where `whole` is 0 or missing, the row is refused with `unknown member "hold"`. | Upgrade the nodes first. |
| Import an export that has [misfits](files.md#export) | They are stored as they were, and not converted. A primary of an earlier release refuses those rows, and an earlier `import` does not know the marks. | Use this release for both. To convert them, use `export --misfits`. |
| Give a CSV or TSV export of this release to an earlier `import` | It rejects rows that have a protecting apostrophe. With `--apostrophes strip` it keeps the one before text that looks like JSON. | Use this release's `import`. |
| Give an export of this release in JSON to an earlier `import` | It stores the mark `tessera:verbatim` as a member of the listing. | Use this release's `import`. |
| Change the spelling of `q` between pages | The cursor gets 400. So may a cursor from before the upgrade, and during it [some from the other release](api.md#cursors). | Send the same text, and start again after a 400. |
| Keep cursors in a column or a cookie of fixed size | One that used synonyms can be up to 2,000 characters longer. | Allow for that. |
| Compare scores of `relevance` with stored ones | `words` is counted differently, so scores and their order may change. | Check your `boosts` and `weights`. |
| Page one query of `search(List)` beside another that is `fresh()` | It throws. | Drop that `fresh()`, or make two calls. |
| Send versioned patches for absent listings, or plain deletes of listings with large patched values | Once absent listings take [a quarter of the disk](versions.md#room-on-the-disk), a batch with such a patch gets `too_large`. So does one with such a delete, once they take half. | Send the rest of the batch at once. Send the patch after its put, and give the delete a version. |
| Write `%2C` between ids in `pinned` or `explain` | It is refused, since it may be a comma within an id. | Use a bare comma, or JSON. |
| Import a file in which some rows lack a value that their listings have | It is refused. | Give `--patch`, or `--replace`. |
| Import a price such as `1999 GBp`, `45k€` or `Rs-500`, or split a list such as `('a', 'b')` | The row is rejected. | Write the plain amount, or a JSON list. |
| Import XML in which a number has a `unit` in only some rows, or a sign that is not its `currency`'s | The file is refused, or the row rejected. | Correct it. |
| Import XML with `N/A`, `None` or the like in a field of the schema | The row is rejected, as in a table. | Give `--null N/A`, or `--null ''` to store it. |
| Pipe an export that may have no listings into `import` | An empty pipe is refused, since a failed export may leave one. | Give both `--format json`. |
| Give `import` a `--from-line` past the last row, or a keyword cell such as `['a' 'b']` | It is refused. | Correct it. |
| Run `tessera reindex` before the formats have risen | It is refused. | Wait, or give `--analysis 2`. |
| Replace the authority of a cluster on your own ZooKeeper | Each node must first have run this release under the old one. | Upgrade first. |
| Give `export --fields FIELD.NAME`, or a `--filter` with `!=`, `==` or `<>` | It is refused. It used to give nothing. | Name the whole field, and use `--exclude`. |
| Use an earlier release's `import`, `export`, `search`, `schema` or `reindex` | It cannot read a schema of analysis 3, which a new cluster has. Its `reindex` begins the move to that analysis, and reports it done at once. | Use this release's, before you re-index. Its patches of attributes need a primary of this release. |
| Keep a Java client while its cluster is replaced by one with a new id | It refuses the new one. | Connect again. |
| Ignore what `Writer.close()` throws | It throws if any accepted operation was dropped. | Handle it. |
| Have a node that is gone for good | The formats wait for it. | Run `tessera remove NAME`. |
| Have a node of 0.1.0 that stopped before the upgrade began | The formats rise without it, and it then stands aside with its data. | Start it with this release. |
| Run `tessera recover` | It waits for every running node, and gives up a silent node, a lost piece or the whole catalogue only with `--give-up`. Within 15 s of a machine's death it is refused once. If the machines of the primary and a standby are both off, it needs their names. After a lost record it needs the name of each node that it cannot show to have stopped. | Do as its refusal says. Upgrade or stop a damaged node of an earlier release first. |
| Lose the coordinators' data | After `init --cluster-id` the cluster goes on by itself only if its primary has never stopped work. | Otherwise start every node that has data, and run `recover`. Use only this release's `init`: after an earlier one's, two empty nodes begin an empty catalogue. |
| Set `--max-pinned-bytes` | Snapshots get seven eighths of it, and files that wait for a checkpoint the rest. `pinned_bytes` shows both. | Raise it by a seventh, if it was tight. |
| Go back to an earlier release's `backup take` | It removes the files of `backup-SNAPSHOT-N.json`. | Give it another directory. |
| Give `init` or `cluster up` a duration under 500 ms | It is refused, as by `set`. | Give more. |
| Run a node with under 2.5 GiB of heap | It takes one connection for each 256 KiB. | Give it more, if it needs more. |
| Start a node without `bin/tessera` | It needs the `--add-exports` of `bin/jvm.options`. | Use that file. |

### Fixed

The [journal](../) has an entry for each bug, and the [README](../../README.md#known-issues) lists those that are open.

- **Searches** with a prefix, typos or synonyms could lose hits, and spoil later searches. A refused search could leave its hits in another client's answer, two exact counts could deadlock a node,
  and one search could fill the heap. Cursors were taken by other queries, and one keeps the synonyms of its first page. `words` in a score is right, and every hit has its marks. Highlights no longer take a second for a table of numbers. Reads end on a hung disk, and shoppers do not queue behind heavy searches or exports.
- **Late requests.** A write or a change of the configuration that had lain in a paused node or link could undo newer ones, and so could one that was pipelined. The Java client's [deadlines](api.md#late-requests) go by each node's own clock.
- **Writes.** No listing's text, attribute names or synonyms end a primary. `add` refuses a value that does not fit its field, and a filter that is empty in effect is refused. A key has one final answer.
  A versioned patch that overtakes its put is kept. Outages do not count towards `--keep-deletes`, nor do the 11 minutes after a batch got `unavailable` for want of room, and a forgotten delete stays forgotten.
  Batches from many writers cannot exhaust a primary's heap, and a change of the schema is given up if a listing is too large for it. A large write by filter is worked out beside other writes, though it takes longer. A batch may take over 10 s to cross a slow link.
- **Snapshots.** A use counts until the lease's last moment, and a node that is short of heap keeps the snapshots that others read, so exports can go on there.
- **Shipping.** Large records travel in pieces, and patches that arrive during a merge take bounded heap. A cancelled re-index cannot spoil the next, and one that proves too large is stopped before the disk is full.
- **Takeovers.** A primary or standby whose disk hangs or is full is replaced, takeovers end on slow disks and coordinators, and `can_fail_over` tells the truth. A coordinator starts after any kill.
- **Recovery.** Empty nodes begin no history under an old cluster's id. `recover` hears every running node, and a lost segment costs only its listings. A batch from before that loss which is repeated gets a token that answers `write_lost`. A `recover` that fails changes nothing, and `remove` refuses a node that still answers. A lost log file is noticed, and a flipped bit or a lost sector in the log is mended.
  A node, a coordinator or a backup that starts again after a failed sync writes those bytes again. A primary that has stood still reads the coordinators' record before it commits.
  Nodes of a restore, and copies of nodes, do not depose a running cluster.
- **Disks.** Deletes work whichever disk fills first, but for the [known issue](../../README.md#known-issues) of a restart as a quota is met. A batch that the free space does not hold is refused before it is written, and patches leave room for their checkpoint, also under a quota: the `ballast` file grows by twice their size. Abandoned builds leave no files, and old snapshots do not use up the limit on open files. `schema add` is refused if it has no room, and given up if its rewrites do not fit. Keys expire on a full disk, and deletes resume after a checkpoint has spent the ballast.
- **Backups.** `take` replaces no other backup, keeps the new one, and leaves other files alone. `verify` checks the descriptions. A backup from a replica that lags has the latest limits, as does `GET /v1/config` with `fresh` or a token, and `reindex` through one does not end early. Restores under a slow clock get epochs of their own. `take` works through a load balancer, and copies a file again that it cannot read.
- **The Java client and the commands** keep to one cluster, and take no other program's refusal for its own. A `Session` never goes back, not even after a refused cursor, and slow links and balancers work. Arguments mean the same in any locale. `status --wait` waits until the node is ready, so a rolling restart leaves nodes in the rotation. `schema show` names analysis 1.
- **Import and export.** A patch of one attribute keeps the others, ambiguous files are refused with their line, and an untouched export imports as the same listings. The recipe for misfits undoes no other client's write.
  What an export has written to a pipe is invalid until it is whole. An export of large held values does not run out of heap, and a row with very many versions imports. A bad row no longer lets the next erase fields, `--map` deletes no listing, `Rs.500` is not read as 0.5 nor `45k€` as 45, and MongoDB's numbers do not follow the file's decimal comma. Versions follow `--map`, and a file that is replaced keeps its permissions.
- **Text.** Synonyms, stop words, numbers, sizes and prefixes combine as the manual says. Analysis 3 reads HTML by its standard, keeps tone marks, finds names beside Chinese and Japanese and more parts of German compounds, stems folded text, and ranks a typed id first.
  A cluster that comes straight from 0.1.0 counts `most` within the filters until it is re-indexed.
- **Security.** Only the authority's own certificate admits a server. Turning on secrets closes the record, a half-copied secrets file changes nothing, and revoking a key ends its exports.
- **The dashboard** shows nothing of an earlier search, and tries a failed one again.

## 0.2.0 (`7a438ea`)

A cluster of 0.1.0 takes this release [one node at a time](replication.md#rolling-out-a-release). Its data directories and backups open as they are.
A minute after the last node is upgraded the formats rise to segments 5, log 2 and wire 2. From then on 0.1.0 refuses the data directories and
new backups, so take a backup first. Any order of nodes works, but until the formats rise a new primary indexes every change again and so takes fewer
updates a second. Upgrade the nodes before the applications: the new requests and field types are refused until the formats have risen.

An upgraded cluster keeps analysis 1, and so its answers. To get [analysis 2](text.md), run `tessera reindex` once the formats have risen.

### What you may have to change

| if you | now | do this |
| --- | --- | --- |
| Create a new cluster, and rely on which listings a `q` finds | It has analysis 2, which leaves out stop words, guesses when nothing matches, and takes typos only below 10 exact matches. | For the old rules, give its schema `"analysis": 1`. |
| Run the `import` of 0.1.0 against analysis 2 | It cannot read the schema. | Use this release's. |
| Set `--index-memory` | It is [one budget](memory.md) for the whole index, stored listings included. | Add what you left for the page cache, or drop the option. |
| Run several nodes on a machine without `--index-memory` | Each takes about 7/8 of what its heap leaves. It was half. | Set it. |
| Match the Java client's `Written` with a record pattern | It has a fifth component, `matched`. | Add that to the pattern. |
| Copy a directory of backups | A restore leaves an empty `restore-EPOCH` file there. | Keep it with them. |
| Send `If-Match`, `If-Unmodified-Since` or `Content-Range`, or `If-None-Match` with a write | The answer is 400. They were ignored, and the write was applied. | Drop them, or use [versions](versions.md). |
| Put a bare `/` of an id in a path, through a proxy | The answer is 400, since the proxy may have merged slashes. | Use `/v1/listings?id=ID`. |
| Use `match: "most"` with a standing filter, such as one seller | Words are given up by the count among all listings, so a filter never adds a match. | If it finds nothing, search again with fewer words. |
| Import a file that lacks fields of the listings that it replaces | It is refused. | Give `--patch`, or `--replace` for the old behaviour. |
| Import `12.990`, or `N/A` in a field of the schema | It is refused unless the file proves the meaning. Unquoted `NULL` and `\N` are no value. | Give `--decimal` or `--null`. |
| Import an exported table that a spreadsheet has saved again | Leading apostrophes stay. | Give `--apostrophes strip`. |
| Pipe an endless feed into `import` | Nothing is written until the whole input has been checked. | Send it in pieces, or to `POST /v1/writes`. |
| Export from a cluster that has versions | Lines have `tessera:versions` and `tessera:deleted`. | Give `--no-versions` for other programs, and during the upgrade. |
| Give a URL, `host:/path` or an unexpanded `~` as a path | It is refused. `backup take --dir s3://...` used to write to a local folder named `s3:`. | Look there for backups that you believed were remote. |
| Patch from a Java record or bean that has null members | They no longer remove fields. | Use a `Map` or `Operation.remove`. |
| Give a Java query a second sort, `part` or upper bound | It throws. A second `fields` adds to the first. | Clear a sort with `with("sort", null)`. |
| Read epochs as 32-bit numbers | A forced recovery adds 10^10, and a restore's epoch is the time in milliseconds. | Read them as 64-bit numbers. |
| Run `tessera recover` or a restore | `recover` is refused while a node of 0.1.0 runs. | Upgrade every node first. |
| Have a disk that 0.1.0 filled completely | It needs room for one segment to recover. | Free that much. |
| Stop a node for good, or count the `nodes` of `/v1/cluster` | A dead node stays listed as `missing`. | Run `tessera remove NAME`, and count those that are `serving`. |
| Run your own ZooKeeper, or use our alerts | Nodes ask it `srvr`, and there are new alerts. | Allow `srvr`, as its default does, and copy `deploy/alerts.yml` again. |
| Route by `/health/ready` | It is also 503 on a node that is catching up, or is behind or strained when most others are not. | Nothing, unless you restart nodes on it: use `/health/live` for that. |
| Have a zone that is 20 ms or more away | It holds no standby while two near nodes can. | Do not count on it to hold every acknowledged write. |
| Give a primary under 4 GiB of heap | It parses batches on one thread for each 512 MiB. It was 256 MiB. | Give it 4 GiB to parse on eight cores. |
| Run `tessera-bench` | Its default workload is `market`. | Add `--workload reference` for the earlier traffic. |

### Added

- Filters nest with `$and`, `$or` and `$not`, and take `all` and `exists`. There are `boolean` and `attributes` fields.
- A search takes `distinct`, `count_distinct`, a list of `sort` keys and `offset`. `POST /v1/gets` reads up to 1,000 listings in the order asked.
- [`"sort": "relevance"`](ranking.md) scores a window of the best matches, with `boosts`, `weights` and `scores`. There are also `pinned`, `highlight` and `explain`.
- [Analysis 2](text.md) knows units, sizes, symbols, compounds, HTML, ids and unspaced Chinese and Japanese. A text field may have one of 14 `language`s.
- A batch takes [`delete_where`, `patch_where`, `add` and `if`](conditional-writes.md).
- [`tessera reindex`](schema.md#re-indexing) changes a field's type or language, or the analysis, while the cluster serves.
- The Java client and the OpenAPI file have all of these. The dashboard's search has pages and several ticks in a facet, and keeps its state in the address.
- Metrics and `/v1/storage` say what takes the index's memory. An export's `misfits` lists the listings whose value does not fit a field.
- `POST /v1/searches` answers up to 32 searches from one snapshot. In Java it is `search(List<Query>)`.
- `facet_totals` says of every facet whether it was counted over all matches.
- `import` has `--patch`, `--split`, `--unwrap`, `--null`, `--apostrophes` and `--trust-quotes`, and reads Google Merchant feeds.
  With `export` it carries versions and remembered deletes. `schema add` counts the values that do not fit.
- `/v1/status` and the metrics have `free_disk_bytes` and `short_of_disk`. Searches that run for 50 ms are logged.
- `OPTIONS /` answers as `/health/ready`, and a target may be a whole URL. A cluster runs on ZooKeeper 3.5.
- `/v1/cluster` has `cannot_fail_over_because`, `coordinators` and each node's `ready`. The dashboard shows what needs attention, and there are
  metrics and alerts for missing nodes, failover, the coordinators, a filling disk and certificates.
- The Java client sends a slow read to a second node, for one read in 20 at most, and avoids nodes that are not ready.
- `tessera-bench capacity` finds the searches a second that a replica holds under writes, and `aged` times each class of search.

### Faster

- Any change that leaves text, keywords and rank alone is made in place, also when it comes as a whole put.
- Merges leave fewer segments, wait less for slow replicas, and are shipped without the stored listings that a replica already has.
- Searches, facets, sorts, prefixes and typos have a new executor. [The figures](../runs/performance-0.2.0.md) say what that gains.
  It keeps [exact caches](../runs/engine-benchmark.md) of terms, matches and facet counts, each within 1/32 of the heap's size.
  Facets are slower, by up to 0.5 µs a counted match, for fields of over 2,000,000 values.
- Freeing a merged segment no longer stops a node's searches, idle cores take reads from a busy one sooner, and a read that is already late lets others pass.
- When memory is short, stored listings stay on the disk first, and cold hits are read together off the sockets' threads. A starting node loads on all cores.
- A replica leaves a parent whose link cannot carry the stream, and a node whose own link is full leaves the rotation.
- A node rehearses through HTTP before it is ready. For up to 20 s it listens on a further loopback port, which admits only itself.
- The log crosses to a far zone once, on four connections. A slow standby is replaced, and a copy for a joining node no longer delays answers.
- Reads are shed by how long they have waited, and a long search no longer waits behind a longer one.
- A node's heap starts at an eighth of the machine's memory, up to 3 GiB, so that it pauses less often.

### Fixed

- A second forced recovery or restore could reuse seqs.
- Proxies could cache answers, and behind nginx an export that was cut looked whole.
- A batch whose index passed 255 MiB stopped the cluster for good. It gets `too_large`, and a node drops such a record at its next start.
- Old snapshots could fill the heap. They now take an eighth of it at most, and a node answers `too_stale` for one that it has given up.
- A full disk stayed full. A node keeps room to merge, and a primary that lacks it takes only deletes. A quota counts as a full disk, and
  a low `--max-pinned-bytes` no longer stops merges.
- Pins outlived their limits under a primary that had lately been copied, and a long pause cut exports with no error line.
- A byte that rotted in the primary's idempotency keys during their merge could reach every node, and a retry of that batch then made each primary step down.
- An unreadable sector ended the process. It is mended from a peer, and a node keeps its log through read errors that pass.
- A handover that took over a second failed writes. It now holds them for up to 8 s.
- Idle connections to either port could use up the file limit, and slow uploads could block other writers.
- Freed native memory was not given back, a moved node stayed out for 30 s, and an underscore in a host name broke Java clients.
- A node now refuses to start with an ICU of another Unicode version, and says when ZooKeeper refuses a request.

## 0.1.0

The first release. The [README](../../README.md) says what it does.

Every later release opens the data and the backups that this one writes. Its formats are:

| format | version | described in |
| --- | --- | --- |
| Segments | 4 | [Segments](formats/segment.md) |
| Analysis of text | 1 | [Text](text.md) |
| Log, checkpoints and idempotency keys | 1 | [The data directory](formats/store.md) |
| Messages between nodes | 1 | [The wire](formats/wire.md) |
| Backups | 1 | [Backups](backup.md) |

A directory written by a development build before it cannot be opened. With that build, export the listings
(`POST /v1/export`), and then [import](files.md) them into a new cluster.
