# The finer rules of requests

What the manual leaves out about reads, writes and backups, as it stood while 0.4.0 was built.

## Late requests

A write, or a change of the configuration or the primary, is started only while its client waits. So keep the connection open, in both directions, until the answer. One whose client has left, or that a node had while it stood still
for 1 s, is refused with `unavailable`. If the pause overflowed the accept queue, so is the first request of each new connection for as long again, up to 66 s. The primary starts one within 250 ms of its client last being seen, or two round trips of a slow link.
Writes and changes of the configuration take effect in the order in which they start. A [write by filter](requests.md#the-cost-of-a-write-by-filter) that lets others pass, or a batch that is passed while it waits for a partition, starts anew, if its client still waits.
A pipelined one that has no deadline waits a round trip more, in which the first byte of its answer is sent, to see that its client is there.

A proxy or a link that delivers a request late, and hides that its client has left, makes it look new. To rule that out, settle its key, or say when you will give up, in either header.
[Behind Varnish](../../docs/deployment.md#behind-a-proxy) one is required.

| header | value |
| --- | --- |
| `Tessera-Deadline` | Milliseconds since 1970. A node whose clock is behind yours takes a request that much later. |
| `Tessera-Clock-Deadline` | `NAME=MILLISECONDS`, by the node's own clock, so no clocks need agree. Through a balancer, give one for each clock that you have met, with commas between. The Java client and the commands send this. |

A node gives its clock, as in `Tessera-Clock: 5f1c09a2be47=81234`, in its answer to `GET /health/live` and to any change that has `Tessera-Clock-Deadline`. Add the time from that answer until you give up. The name changes when the node restarts.
A request that is past its deadline, or does not name the node's clock, gets `unavailable` with the wall clock as `now_ms`. Reckon the deadline anew, and send it again.

## Snapshots and tokens

*Snapshot* n is the index after batches 1 to n. Batches that commit together share one snapshot, named
by the last of them. Each read is answered from one snapshot, and gives its number as `snapshot`. The
same request in the same snapshot gets the same answer on every node of one [release](replication.md#rolling-out-a-release), unless a node's own [limits](limits.md) refuse it.

Each write and read also returns a `token`, an opaque URL-safe string. Every read takes these, as body
members or as query parameters:

| member | the read is answered from |
| --- | --- |
| none | The node's newest snapshot. It holds every write acknowledged more than `--max-lag` ago, or the read gets `lagging`. |
| `token` | The newest, once that holds all that the token names. |
| `fresh: true` | The newest, once that holds every write acknowledged before the read arrived. For checkout. |
| `at` | Exactly that snapshot. Use the `token` that a read returned: a write's may name no snapshot. Its `snapshot` number works too, but in a [restored or newly founded](../../docs/backup.md#restoring) cluster only beside that `token`. |
| `wait_ms` | How long the last three may wait before `too_stale`. The default is 250. A read of a snapshot whose lease is just ending may wait 2 s. |

A `null` member counts as absent, and so does an empty `token`, `at` or `wait_ms` parameter. Terms that
cannot both be met get `invalid_request`: `at` with `fresh`, or a `token` from after the snapshot that
`at` or a cursor names.

A snapshot stays readable, on each node that had it, for `--pin-lease` after it was last the newest or in use on any
of them, unless `--max-pin-age` or `--max-pinned-bytes` is reached first. Then it is reclaimed, and
reads of it get `snapshot_expired`, including those in progress. A node that is [short of heap, files or disk](replication.md#old-snapshots-and-disk) may give up its own copy sooner.
It then answers `too_stale`, and another node may still have the snapshot. So does a node that has copied the index since, as a new one does: it has no snapshot from before the copy.

## Overload

A node answers reads late through a pause or a burst, up to the [10 s](limits.md) that one may take. It sheds searches and gets only when all of
them have waited over 20 ms for 0.4 s and the queue is not shrinking, or for 2 s in any case. It then takes
what it can answer within about 15 ms, and refuses the rest at once with `overloaded`. That ends a quarter of a second
after the last refusal. Writes, status and health checks pass the queue.

## Operations

`GET /v1/status` describes one node:

| member | meaning |
| --- | --- |
| `cluster_id` | A string; `null` until the node has joined a cluster. |
| `name`, `role` | The role is `primary`, `standby` or `replica`. |
| `epoch` | Rises with each attempt to choose a primary. |
| `serving` | Whether it answers reads. |
| `snapshot`, `oldest_snapshot` | The newest and the oldest that it keeps. |
| `lag_ms` | The most that it may be behind; `null` until it has first caught up. |
| `listings`, `segments` | In the newest snapshot. |
| `merges` | Installed since the process started. |
| `disk_bytes`, `pinned_bytes` | All its data, and the part that only older snapshots need or that waits to be deleted. |
| `version_bytes`, `version_floor` | What [versions](../../docs/versions.md#the-version-floor) and remembered deletes take of the disk, and the floor that frees it. |
| `free_disk_bytes`, `short_of_disk` | What it could still write, and whether that is [so little](store.md#a-full-disk) that as the primary it would take only deletes. |

`GET /v1/cluster` describes them all, and their [partitions](../../docs/partitions.md#operating):

```json
{"cluster_id": "4417", "epoch": 3, "primary": "n0", "can_fail_over": true, "cannot_fail_over_because": null, "waiting_for": [],
 "can_lose_nodes": 2, "can_lose_zone": true, "coordinators": [{"address": "127.0.0.1:7500", "up": true}],
 "nodes": [{"name": "n1", "role": "standby", "http": "127.0.0.1:7701", "serving": true, "ready": true, "lag_ms": 41, "parent": "n0",
            "trouble": null, "missing": false, "last_heard_ms": 0}]}
```

`primary` is `null` while there is none, and `waiting_for` names the nodes without which none can be
chosen, or `tessera recover --new-cluster` after [a lost record](replication.md#a-lost-record). `parent` is the node from which a node takes the log. `trouble` says why a node
[stands aside](replication.md#damage) or [is not `ready`](replication.md#leaving-the-rotation), or that it is stopping or [short of disk](store.md#a-full-disk). `formats` and each node's `reads` are for
[rolling out a release](replication.md#rolling-out-a-release).

A node that does not answer is `missing`, and stays listed until it is removed, through any restart of the others. One that only the coordinators have lost is asked through the relay tree. A missing node's `last_heard_ms` is the time since the
coordinators last heard from it: up to 5 s too long, or 0.1 s for each node above 50. A coordinator is `up` while it is part of a quorum, as of 12 s ago at most.
`cannot_fail_over_because` says in words why `can_fail_over` is false. `can_lose_nodes` and `can_lose_zone` say [what could be lost at once](replication.md#what-is-survived-without-an-operator).

| request | effect |
| --- | --- |
| `GET /health/live` | 200 while the process answers at all. |
| `GET /health/ready`, `OPTIONS /` | 200 while the node serves reads, is warm, is not [doing much worse than the others](replication.md#leaving-the-rotation) and is not stopping, and otherwise 503. Point load balancers here. A node that starts with 250,000 listings or more is warm once it has loaded its segments and rehearsed searches, for 20 s at most. It answers reads meanwhile. |
| `GET /v1/config` | A [read](../../docs/api.md#snapshots-and-tokens) of a snapshot's `limits` and `schema`. With `fresh` or a `token`, it has every change that was acknowledged before it, even one that takes no seq, so it needs a primary. `schema_since` is the first snapshot with that schema. `adding` is `null`, or the `fields` that are being added and the `listings_left` to index. `reindex` is `null`, or the next `schema`, with `listings` and `listings_left`. |
| `PATCH /v1/config/schema` | Begins to [add](../../docs/schema.md#adding-a-field) `fields`, given as in a schema file. Answers `{"seq", "token"}` at once. Safe to repeat. |
| `POST /v1/config/reindex` | Begins a [re-index](../../docs/schema.md#re-indexing) for the `fields` and the `analysis` given, as in a schema file. Answers `{"seq", "token"}` at once. Safe to repeat. |
| `DELETE /v1/config/reindex`, `DELETE /v1/config/adding` | Either gives up the re-index and the fields that are being added. Needs an `Idempotency-Key`. |
| `PATCH /v1/config/limits` | Sets any of `max_lag_ms` (a lower one is [pending](replication.md#changing-the-configuration) at first), `pin_lease_ms`, `max_pin_age_ms`, `keep_deletes_ms` (each at least 500), [`version_floor`, `version_unit`](../../docs/versions.md#the-version-floor) and `max_pinned_bytes` (at least 1 MiB, or 0 for [the default](../../docs/commands.md#cluster-limits)). Answers `{"seq", "token"}` once that is committed, or is refused as a write is. Safe to repeat. |
| `POST /v1/cluster/handover` | The primary passes its role to the standby named by `successor`, or else to either. No write is lost. Answers `{"primary": NAME}`, or `unavailable` if there is no primary. |
| `POST /v1/cluster/remove` | Stops listing the node with this `name`, until it starts again. Answers `{"removed": NAME}`. Refused while the node runs, for 15 s after a crash, and while it is in the group. |
| `POST /v1/cluster/recover` | Chooses a primary without the nodes in `waiting_for`, and **gives up any write that only they hold**. Needs `{"accept_data_loss": true}`, and as `give_up` the names of any [lost pieces](replication.md#damage) or silent nodes to go on without, which a refusal lists. It waits until the new primary has a standby, and 33 s for a silent old primary's lease. Answers `{"primary": NAME}`. With `"new_cluster": true` and the names of `nodes` it founds [a new cluster](replication.md#a-new-cluster), and the answer has its `cluster_id`. |

[Monitoring](../../docs/monitoring.md) has `/metrics`, `/v1/storage` and the dashboard, and [Backup](#backups-over-http) has `/v1/backup`.

## A batch

A batch is UTF-8, with one [operation](../../docs/api.md#writes) a line. Blank lines, CRLF, a leading byte-order
mark and a missing final newline are accepted. One bad line refuses the whole batch, and the refusal
names it, counting blank lines too:

    line 2: field "price": "0.001" has more than 2 decimal places

These get `invalid_request`: a value of the wrong type or out of its range, a member that is
repeated in any object, malformed UTF-8, half of a surrogate pair (`"\ud83d"`), anything after a
line's object, a `delete` with more than an `id`, and a batch with no operation.

[limits.md](limits.md) has the limits on the sizes of batches, listings and values.

## Adding a field

    bin/tessera schema add colour --type keyword --searched --to HOST:PORT

The cluster goes on serving while the primary indexes every listing for the field. The field then comes into force at one snapshot,
which takes a seq and is the same on every node. Until then, and in older snapshots for as long as they are kept, it is not in the schema:
`q` does not look in it, a filter on it is refused, and writes may give it any value. The work outlives a takeover or a restart.

**A value that does not fit the type**, and was written before that snapshot, stays stored and is returned as it was. The listing is
indexed as if it lacked the field, and can still be patched. From that snapshot on, a write of such a value is refused, unless its line names the field in [`misfits`](../../docs/api.md#writes), as that of an imported export does.
`schema add` counts these values and names the first few, and does so again if it is repeated for a field that is in force:

    Listings with a value for grams: 81,234. Not indexed, since it does not fit the type: 912.

Once the field is in force, an [export](../../docs/api.md#export) with `"misfits": "grams"` gives those listings and their count. In the Java client that is
`Query.all().misfitsOf("grams")`.

This converts those that can be, such as `"300"` in an integer field, and lists the rest. Each line carries the value that was read, and applies
only while that is still stored, so other writes may go on:

    bin/tessera export --misfits grams --to HOST:PORT | bin/tessera import - --patch --to HOST:PORT

A field cannot be removed. Fields that are added while others wait come into force together with them, and
indexing starts again for all, so add several at once with `--no-wait` or in one request. `schema cancel` gives up those that wait.

| costs | while |
| --- | --- |
| Twice the index's disk space on every node, and three times its bytes on each link | Segments hold both schemas, until they have been rewritten once more after the snapshot. The change is refused if there is no room for that. If the new index proves larger and for 5 s leaves the disk short, or without room for a rewrite, the primary gives the change up and logs an error. So it does, naming the listing, if one would take over [a third of its heap](limits.md#memory) to index. |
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

It works as [adding a field](../../docs/schema.md#adding-a-field) does, and has the same costs. Reads and writes go on under the old schema until one snapshot, which has the new one
on every node. Listings, versions, remembered deletes and idempotency keys stay as they are. The work goes on from where it was after a takeover or a restart.
`schema show` and `GET /v1/config` give its progress, and `schema cancel` gives it up.

- Older snapshots, and their exports and cursors, keep the old schema. A cursor with `newest: true` gets 400 if its query or its sort has come to mean something else.
- No value is converted. One that does not fit its new type stays stored and is not indexed, and `reindex` counts those. Changing the type back indexes it again.
- A patch of a field whose type changes is not made in place until its segment has been rewritten after the snapshot, so it costs what a put does.
- The rank field cannot be changed or replaced. For that, [export](import.md#export) into a new cluster.
- It is refused with `unavailable` unless the primary has free space for the index once more, and for its largest segment twice. Other nodes need as much.
- The newest analysis is refused while any node runs 0.3.0, and for a minute after the last is upgraded.

## Versions

A version is an integer from 0 to 2^63 - 1. Each top-level field has its own, in the schema or not, present or removed. An
operation is *newer* in a field if its version is greater; an equal one is not.

| operation | covers | does |
| --- | --- | --- |
| `patch` | The fields that it names | Sets those in which it is newer. |
| `put` | Every field | Replaces the listing, but for fields that a patch of its version or later has set or removed. |
| `delete` | Every field | Removes the whole listing if it is newer than the last put or delete, even if a patch is newer still. A later put gets that patch's fields back, as above. |
| Without a version | | Always applies, and leaves the versions as they are. After a delete, a later put gets the fields of newer patches back, as above. |

- An operation that is newer in no field changes nothing, and its id is in `stale`, in line order. That is no error, and the
  batch takes a seq. `stale` is present just when an operation of the batch has a version. A
  [repeat](../../docs/api.md#repeating-a-write) gets the first answer, `stale` included.
- A delete of an absent listing is `missing`, and its version is kept all the same, so it may arrive before its put.
- So is a patch: the fields in which it is newer are held, and an older put that comes later gets them. If it is newer in none, it
  is in both lists. A line with an [`if`](../../docs/conditional-writes.md) is not held: send it again once the put is in.
- `add` [takes no version](../../docs/conditional-writes.md#adding-to-a-number).
- Nothing is remembered of an id that never had a version. A delete without one keeps the versions that its listing had, so only a newer put brings it back.
- Only [exports](../../docs/versions.md#exports) return versions. To lower a listing's, as after a mistake, delete it with `"forget": true` and no version, and put it again.
  That works beside `delete_where` too, and is `Operation.forget` in Java. A late put is then taken as well.

## The version floor

No time makes a cluster forget a delete, or a patch that waits for its put. Each deleted id takes some 50 bytes of disk, so a million deletes a day come to
18 GB a year. The *version floor* frees that room. It starts at 0 and only rises.

- An absent listing is forgotten once all its versions are below the floor.
- An operation below the floor is applied as usual if the version of its listing's last put or delete is known, so old listings go on taking late updates.
- Otherwise a newer delete may have been forgotten, and the batch gets 412 `precondition_failed`, which names the line. So does any write by filter below the floor.
  Drop that line and send the rest, as the Java client's `Writer` and `import` do. `RefusedException.isBelowVersionFloor()` tells this refusal from an `if`'s.

| your versions are | do this |
| --- | --- |
| Times since 1970 | `tessera set --version-unit ms --keep-deletes 24h`. The unit is `s`, `ms`, `us` or `ns`, and `none` ends it. Choose a time above the longest delay of your feeds. |
| One counter for the whole feed | Now and then, `tessera set --version-floor N`, with a version below which all has been delivered. |
| A counter for each listing, from 1 | Leave the floor at 0, since a higher one would refuse new listings. |

Over HTTP these are `version_floor`, `version_unit` and `keep_deletes_ms` of the [limits](requests.md#operations). **Nothing lowers the floor**, short of importing an export without
[its last row](import.md#versions-and-deletes) into a new cluster. Load old listings before you set a floor or a unit.

With a unit, the primary raises the floor once a remembered delete is older than `--keep-deletes` by a sixteenth. It goes no higher than the clock less `--keep-deletes`, nor more than 1 above the newest
version that it forgets. So a wrong clock can have late operations refused, but brings no listing back and keeps no new one out.
A version that reads as a time before 2000 raises nothing, so a wrong unit forgets nothing. With a unit, a `--version-floor` ahead of the clock is refused. Without one, so is a floor more than 1 above the newest version, unless you add `--force` (`"force": true`). A segment of over 250,000 versions is only sampled for this.

A rise takes a seq. The floor and the versions survive merges, restarts, failovers, copies and backups.

## Versions in exports

[`tessera export`](import.md#export) writes versions, remembered deletes and the floor, and `tessera import` gives them to the new cluster, which
then takes late updates just as the old one does. `--version-unit` is not carried: set it after the import.

`POST /v1/export` adds them on request, as `Query.withVersions()` and `withDeleted()` do in Java:

| member | adds |
| --- | --- |
| `"versions": true` | `versions`, on the line of each listing that has any. |
| `"deleted": true` | After the listings, a line for each absent listing in the `part` whose delete or patches are remembered, whatever `q` and the filters say. The deletes count in `count`. The first line has `version_floor`, if that is above 0. |

```
{"versions": {"whole": 1, "fields": {"price": 2, "stock": 3}}, "listing": {"id": "a1", "price": 17.50, "stock": 2}}
{"versions": {"deleted": true, "whole": 5, "fields": {"stock": 7}, "held": {"stock": 0}}, "listing": {"id": "a2"}}
{"cursor": "...", "early": {"versions": {"deleted": true, "early": true, "fields": {"stock": 4}, "held": {"stock": 1}}, "listing": {"id": "a3"}}}
```

`whole` is the version of the last put or delete, `fields` has those of newer patches, and `held` has these patches' values while the
listing is absent. An id that has had only patches is `early`. It stands on a cursor's line, and that cursor goes on after it. The Java client gives it like a delete.

To write such a line back, rename its `listing` to `restore`, or call `Operation.restore(listing, versions)`. Raise the floor after the last.

```
{"restore": {"id": "a1", "price": 17.50, "stock": 2}, "versions": {"whole": 1, "fields": {"price": 2, "stock": 3}}}
```

- It does what a put or a delete of version `whole`, and then a patch for each of `fields`, would do. So what the cluster has of a later version stays, unless the line has no `whole` and is put without a version.
- Its id is in `stale` if it is newer in nothing, or if a delete keeps its listing absent.
- Nothing tells whether a listing came before or after a delete with no `whole`, so that line gets `precondition_failed` from a cluster that has the listing.
- The floor judges it by its oldest version. A delete that lies wholly below the floor, of a listing that is absent, is just stale.
- It may have `misfits`, and no other member. A short disk refuses it like a put.

`"hold": true`, which the client of 0.3.0 puts beside restored patches, changes nothing.

## The cost of versions

Versions lie in [segments of their own](store.md#parts), off the heap, which searches never read. A patch of price or
stock is still made in place. A cluster that has never had a version pays nothing; in one that has, a put or delete without a
version costs one more look-up. With a version on every operation, 0.1.0 took [about 40% more CPU](../first-release-writes.md#versions) an update.

The names and versions of the fields patched since a listing's last versioned put may take 1 MiB, and so may the values that are held for an absent one, measured as a listing. Past that a patch gets `too_large`.

## The cost of a write by filter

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

## Heavy searches

[limits.md](limits.md) has the limits on words, values, names and answers.

A search is *heavy*, and does not queue among shoppers' searches, if `limit` is over 200, `window` over 500 or `offset` over 2,000, if it has more than
200 words and filter values, 1,000 characters of `q` or 2,000 JSON values, or if it has more than 16 words with `typos` or `match: "most"`.
Heavy searches, exports and any search that has run for 10 ms take turns on a quarter of a node's
cores, or on three quarters while it has next to no shoppers. The one that has run least goes first, and
the slowest are [logged](../../docs/monitoring.md#logs).

## The cost of a search

A search reads its rarest word, keyword or id list and stops once the page and the count are settled.
Some requests cost more as the catalogue grows:

- `count_up_to: "all"` reads every match.
- An `$or` reads the listings of its keywords, ids and narrow ranges. If a branch has none of those, and no word or other entry narrows the search, it tests
  listings in rank order until the count is settled. So does `exists` of a keyword field, and of a text field, for which it reads each stored listing.
- A phrase, or `words` of a field, reads the stored text of each listing that has the words and passes all else, until the count is settled. A node remembers what it found, but a new phrase of common words can cost tens of times what its words do.
- `place:asc` reads the matches in ever larger circles until it has a page. `place:desc` reads them all.
- `offset` finds every hit that it passes over. With `distinct`, so does `after`: each page goes through all the pages before it.
- Several common words with few listings in common read the whole of the rarest one's list.
- A sort by value reads the best thirty-second of the rarest list. If that does not fill the page, it walks the field's values
  in order or reads every match, whichever is cheaper.
- A sort that starts among [patched](segment.md#patches) values, as `price:asc` does with a minimum price, reads every
  listing that a patch could have moved there.
- A narrow range of a patched field does the same, until such searches have built an index of the patches. That needs the segment
  to be in memory.
- A sort by an integer that leaps about, such as `stock`, reads every match, unless a page of them shares its least or greatest value.

[ranking.md](../runs/features.md#ranking) times `distinct`, sort keys, offsets and `relevance`. [The engine benchmark](../runs/engine-benchmark.md) times each kind of request.

## Prefixes

With `"prefix": true` the last word also matches every word that starts with it. A space after it says that it is
finished.

| `q` | finds | does not find |
| --- | --- | --- |
| `red k` | Red kettle | Reddish kettle |
| `batteri`, `glasse`, `kniv`, `wome` | battery, glass, knife, woman, and their plurals | |
| `cats` | cat, catsuit | catalog |

From four letters on, the start of a plural finds its singular. With fewer it does not, so `mic` finds "mice" but not "mouse".
From three letters on, a headline with the word itself comes before one with a completion. Japanese, Chinese, Korean and Thai match inside a run anyway, and the last letter may lack its marks
([text.md](text.md)). A number may be cut inside a group or a fraction: `10,0` finds "10,000", and `3/1` finds `3/16"`.

## Typos

With `"typos": true`, if fewer than 10 listings match exactly, a word also matches those a few *edits* away. An edit adds, drops or changes a letter, or swaps two
neighbours, anywhere in the word.

| letters typed | edits | example |
| --- | --- | --- |
| up to 3 | 0 | |
| 4 | 1, if no listing has the word | `nkie` |
| 5 to 8 | 1 | `ketle`, `ekttle` |
| 9 to 40 | 2 | `refirgerater` |

- A word with a digit has no typos, and is not found by one: `iphone6` never finds `iphone5`.
- Edits are counted to the singular or the plural, whichever is nearer: `batteriez` finds "battery".
- Edits stay within the word's alphabet (its Unicode block, after accents are folded). A word that mixes alphabets, or has letters beyond U+FFFF, has none.
- Those 10 are counted in the whole catalogue or the `scope`, without synonyms, `filter` or `exclude`. So `tablet` finds no "table" in a shop that sells tablets, under any sort or filter.
- With fewer, a word that is spelt right finds its neighbours too. They count in totals and facets, and
  come last in `best_match`. A sort by value mixes them in.
- With `prefix`, a start of five letters or more that no listing has may hold one edit: `haedph` finds "headphones". Under `"preset": "shopper"`, so may one of four.

## Synonyms

```sh
curl -X PUT $NODE/v1/config/synonyms -H "Idempotency-Key: $(uuidgen)" -d '{"synonyms": [
  {"words": ["sofa", "couch"]},
  {"words": ["tv stand", "media unit"]},
  {"from": "apple phone", "to": "iphone"}]}'
```

```json
{"seq": 1043, "token": "..."}
```

| rule | meaning |
| --- | --- |
| `words` | Each of these finds the others. |
| `from`, `to` | Each of the first also finds each of the second. Either is a phrase or a list of them. |

- A rule applies where `q` has its phrase's words side by side and in order, in [any spelling](text.md#what-makes-no-difference) or by their stems, or as one word.
  A rule for `1l` is one for `1 litre`, and one for `t-shirt` is one for `tshirt`. A rule for `carpet` is one for `car-pet`, but not for `car pet`.
- In Japanese, Chinese, Korean and Thai it also applies inside a run: under `スマホ` and `携帯`, `スマホケース` finds "携帯ケース".
- A synonym finds all that it would if it were typed, and ranks as it would. Rules are not chained.
- With `prefix`, a rule applies from the fourth letter of its phrase. When typos count, it applies despite them, and a word of a synonym that fewer than 10 listings have gets its own.
- A new rule takes no match away. So under `most`, in a shop with only couches, `grey sofa` finds the grey couches, and then all else that is grey or a couch.
- Synonyms apply to every search and export, unless it has `"synonyms": false`.
- The request replaces all the rules, and needs the admin role. It takes a seq as a batch does, so the rules change at
  that snapshot on every node, and its token works as a write's. Older snapshots keep the old rules, and so do cursors, even with `newest`.
  A cursor holds up to 1,500 bytes of synonyms, and none until an upgraded cluster's formats have risen. One that lacks its synonyms gets 400 with `newest` after a change,
  under `best_match`, `relevance` or `distinct`. Under other orders it takes the new rules. If only those for typos did not fit, the first page that needs them gets 400.
  No listing is indexed again.
- `GET /v1/config/synonyms` takes `token`, `at` and `fresh`, and gives `synonyms` and `since`, the seq that set them (0 at first).
  Send that number as `if_since` beside `synonyms`, and the change gets 400 if other rules were set in between.
  In a [restored or founded cluster](../../docs/backup.md#restoring), send the same answer's `token` too. Sending
  the rules that are in force changes nothing, so a change is safe to repeat.
- The limits are 1 MiB of rules, 8 words in a phrase, and 100 synonyms of one phrase. Text without spaces counts as one word, of up to 50 characters.

`bin/tessera synonyms show` and `bin/tessera synonyms set FILE` do the same from the command line.

## The order of `best_match`

`best_match` puts first the *exact* matches, which have every word with no typo: those with every word in a headline
field, then the rest. Among the former, those come first whose headline also has each code whole (`tn-450`, and not "TN-660, 450 pages"), or if
`q` has no code, its unfinished word as it stands. Another spelling, a stem or a synonym of that counts too, and so does being the listing whose id was typed. The *near* matches follow, by these in turn:

1. fewest words lacking
2. no word that needs a typo
3. fewest of its words outside the headline, where one that the headline has with a typo counts as inside
4. fewest letters in the words lacking, since long words tend to be the telling ones

Ties are in rank order, so among equally good matches the most popular is first.

Nothing here depends on any other listing, so a search can stop early. But a word in a long description counts no less than in a short
one, and it makes no difference where in a title the words stand. [`"sort": "relevance"`](../../docs/ranking.md) goes by those too.

## Relevance

`"sort": "relevance"` takes the first matches of [`best_match`](requests.md#the-order-of-best_match), the *window*, and puts them in order of
score. Ties, and all the matches beyond the window, stay in the order of `best_match`. If a listing in the window has every word only thanks to a
[joined or split word](text.md#joined-and-split-words), the exact matches come first, by score, and then the others.

| member | default | meaning |
| --- | --- | --- |
| `window` | 100, or 300 if any match lacks a word | How many matches are scored, up to 1,000. |
| `weights` | below | Other weights for some parts, from 0 to 1,000, such as `{"rank": 60}`. |
| `boosts` | | Up to 32 of `{"filter": FILTER, "points": N}`. A listing that passes the filter gets N more, a whole number from -1,000 to 1,000. A boost may also be a [ramp](../../docs/ranking.md#boosts). |
| `candidates` | | [Further matches](../../docs/ranking.md#boosts) to score. |
| `scores` | false | Whether the answer has `scores`. |

These get 400 beside any other sort.

A score is the sum of seven parts, each times its weight, and of the boosts. Each part is from 0 to 1, rounded down to three places.

| part | weight | what it is |
| --- | --- | --- |
| `words` | 40 | The share of the query's words that the listing has anywhere. Any typos cost half a word. |
| `headline` | 20 | 1 if it has them all in headline fields, by any spelling, prefix, typo or synonym. |
| `whole_word` | 50 | The share of the query that its headline has as whole words, singular or plural. |
| `exact_form` | 30 | The share that its headline has as typed. This puts "Linen shorts" before a popular "Short sleeve dress" for `shorts`. |
| `adjacent` | 15 | The share of the query's pairs of neighbours that are neighbours in its title. |
| `title_share` | 40 | The share of its title's words that are in the query. |
| `rank` | 15 | The share of the others in the window that have less `popularity`, or whatever the rank field is. |

- `words` and `headline` count the distinct [words by which `q` is matched](text.md#words), so a code or an emoji is one, and a stop word none.
- The *title* is the headline fields of type text, less any HTML. In the other parts a word is a run of letters, a run of digits, or one character of Chinese,
  Japanese, Korean or Thai. Case, accents and apostrophes make no difference.
- Only the first 10,000 characters of a listing's headline fields, in the schema's order, count in `whole_word`, `exact_form`, `adjacent` and `title_share`.
- In `whole_word` and `exact_form` a word counts by its length, up to 8, and a number by 4 more.
- With `prefix`, a completion of the last word counts in `adjacent` and `title_share`.
- With no `q`, only `rank` and the boosts count, so they can steer a category's page.

A boost or a weight moves a listing only within the window. To bring one up from further down, make it a candidate or pin it.

With [`"match": "most"`](../../docs/matching.md#most-of-the-words), words are given up only if fewer than 10 listings have them all, as under any
sort. But then they are given up until `window` listings have the rest (300 by default), so that part of a title can compete with words
scattered through long descriptions. Such a search has more matches than it has under another sort.

## The Java client and failing nodes

| a node that | the client |
| --- | --- |
| refuses, or cannot be reached | Tries another at once, and backs off after three. It keeps away from a node that is dead, lagging or [out of the rotation](replication.md#leaving-the-rotation) until that is ready again. |
| is silent | Sends a read to a second node after `hedgeAfter`, and a write after 2 s. It takes the first answer. An answer that is arriving is no silence, and a large batch waits 20 s for a node that passes a health check. A balancer is asked up to three times at once, and again before any listed address that has never answered. While it answers other reads, a read through it counts as slow, not silent, for ten times `hedgeAfter`. |
| is slow | Sends a read to a second node too once it has taken three times the recent median, and at least 10 ms. It does that for one read in 20 at most, with up to 50 saved up. It sends the node fewer reads, and asks whether it is ready. The primary gets fewer anyway. |

Every try of a batch has the same idempotency key, so it is applied once. What is left is thrown, unchecked:

| exception | means | a write was |
| --- | --- | --- |
| `RefusedException` | Another try would be refused too. `code()` is the [error's](../../docs/api.md#errors). A refusal that leaves an earlier try in doubt is thrown as `OutcomeUnknownException`. | not applied |
| `UnavailableException` | No node served it in time. | not applied |
| `OutcomeUnknownException` | Time ran out, or the thread was interrupted, after a try that may have arrived. Within ten minutes, `repeat()` sends it again, and `settle(key)` finds out without sending it. | perhaps applied |

The client [settles](../../docs/api.md#settling-a-write) such a write before the next one of any thread, so it cannot land on top of that. If it had not been applied,
a later repeat throws `RefusedException` with the code `settled`: write it anew if you still want it. While it cannot be settled, new writes throw `UnavailableException`.
So give a [slow write by filter](requests.md#the-cost-of-a-write-by-filter) a `writeTimeout` that covers it, or a client of its own.

After ten minutes the cluster may have forgotten a key. If it then finds no write, `settle` throws `OutcomeUnknownException` for a key that a client made. With your own keys, keep track of the time yourself.

`NodeClient` talks to one node and neither repeats nor settles a write by itself. It is for tools and tests.

## Reads across partitions

The node that takes a read asks one node of each partition, its *row*, at the newest snapshot that all of them have. It prefers itself, and then its own `--zone`. Spread clients over all the nodes, and the rows get even loads.

| when | a read |
| --- | --- |
| A node of the row fails | Goes on with another node of that partition, at the same snapshot. So does an export. |
| One is much slower than the others | Also asks a second. Such second asks are at most 5% of all. |
| One stays slower or busier than another of its partition | Moves to that one, for a growing share of reads. |
| The row answers over 2,000 searches a second | Waits up to 6 ms, to share packets with others. |
| The row is overloaded | Waits at its node, or gets `overloaded` there before it costs the partitions. Exact counts queue apart. |
| A whole partition is down, or past `--max-lag` | Gets `lagging`. |

A lost node's load falls on the others of its partition. So keep two rows under half of their capacity, and three under two thirds.

A cursor or an export on any node keeps its snapshot in every partition. An export that has begun waits 10 s for a partition that refuses it.

## A cluster on one machine

    bin/tessera cluster up --dir DIR [--replicas N] [--partitions P] [--base-port PORT] [--secrets FILE] [--schema FILE] [limits] [--timeout 3m]
    bin/tessera cluster down --dir DIR

`cluster up` starts three coordinators and N + 1 nodes for each partition on loopback, each a detached process with its log in `DIR/logs`.
N is 2 by default; 1 works, but cannot survive the loss of a node. It returns once every node serves and, with N of 2 or
more, the primary could be lost.

- Run again, it starts whichever of the processes are not running. An option that disagrees with the existing cluster
  is refused.
- It remembers `--secrets`: `cluster.json` has the file's path as `secrets`, and the nodes then speak HTTPS.
- If it fails, it names the process and the reason, and stops all that it started.
- It uses 2N + 11 ports. The nodes' HTTP ports come first, from `--base-port`; without it, a free range is chosen and
  kept.
- The nodes' heaps share half of the machine's memory, with 512 MiB to 4 GiB each. `TESSERA_JAVA_OPTS` overrides that.
  It reaches the nodes, and not the coordinators.

`cluster down` stops the processes and keeps their data. It kills any that is still there after 10 s.

`DIR/cluster.json` describes the cluster. Coordinators have the same members as nodes, less `http`.

```json
{"base_port": 7400,
 "coordinators": [{"name": "coordinator-1", "pid": 4101, "data": "/srv/c/coordinator-1", "command": ["..."]}],
 "nodes": [{"name": "node-1", "http": "127.0.0.1:7400", "pid": 4188, "data": "/srv/c/node-1", "command": ["..."]}]}
```

Running a `command` starts that process again. `up` and `down` recognise processes by their command lines, so they find
one started that way, and never signal a stranger that has been given a recorded pid. `up` rewrites the pids.

## Backup directories

    bin/tessera backup take --to HOST:PORT --dir /backups/shop [--keep 7] [--max-rate 100MiB]
    bin/tessera backup verify --dir /backups/shop

A backup is one exact snapshot: its listings, schema, limits, synonyms, versions and idempotency keys. It has every write, and every change of the limits, that was
acknowledged before it began. A node that cannot catch up with those in 5 s answers `too_stale`. While the primary is of an earlier release, take it from the primary. Any serving node can give one, under load, and a replica is the best choice. `--to` may be a load balancer, once every node behind it runs this release: the others pass the reads on to the node that began it. With
[secrets](../../docs/security.md) it takes an `export` key.

`--dir` is a local or mounted directory, or [`s3://BUCKET/PREFIX`](../../docs/backup.md#in-an-object-store).

- **It is incremental.** Backups in one directory share their files, and only those that are missing or damaged are copied. What
  is copied is what merges have rewritten since the last backup. The node still reads the rest, since a file is reused only if
  its SHA-256 is the same there. A node of an earlier release sends all its files for that comparison.
- **It can be interrupted.** Run it again: whole and partial files are used if the newest snapshot still has them. A backup exists
  only once its `backup-SNAPSHOT.json` does, which is written last.
- **It is checked.** Each file must have the CRC32C that was logged when the file was made. `verify` reads every file and
  description again, lists the backups, and exits with 1 if any cannot be restored.
- **It is not a pin**, so the pin limits do not apply. The one node keeps that snapshot's files, which at worst doubles its use of
  disk and of [index memory](../../docs/commands.md#node-options). It lets go a minute after the command has died, 11 minutes after it has hung, or if its disk is nearly full. A node
  gives two backups at a time.

Every run keeps the backup that it has made, and removes the files that no kept backup uses. Other files are left alone.

- A backup replaces none that differs from it. Changes of the limits and of the formats take no seq, so a snapshot may have several:
  `backup-SNAPSHOT.json`, `backup-SNAPSHOT-2.json` and so on. `--snapshot` restores the last. Earlier releases see only the first,
  and their `take` removes the others' files.
- `take` refuses a cluster that is unrelated to the directory's backups, or is behind the newest of its own.
- A directory passes to a cluster that was restored or [founded](replication.md#a-new-cluster) from its own, and never back: `take` then refuses the earlier cluster.
  The later ones' descriptions are `backup-g1-SNAPSHOT.json`, `backup-g2-…` and so on.
- `--keep` never removes a backup that has writes which this cluster did not inherit, or gave up in a [recovery](replication.md#when-the-cluster-waits). Delete its description once you no longer want it.
- While a description is damaged, `take` removes no data, and a restore that would have used it fails. The other backups still work.

## Backups over HTTP

| request | answer |
| --- | --- |
| `POST /v1/backup` | `id`, `snapshot`, `token`, `listings`, the log's `epoch` and `position`, `digests` (true), `ancestors`, each with `cluster_id` and `last_seq`, `given_up`, each with `first_seq` and `last_seq`, and `files`, each with `name`, `bytes` and `crc32c`. |
| `POST /v1/backup/read` with `id`, `file`, `offset`, `length` | Up to 4 MiB of a file, or with `digest` the 32 bytes of their SHA-256. It is `snapshot_expired` if the node has let go. |
| `POST /v1/backup/end` with `id` | The node that holds it lets go. |

`backup-SNAPSHOT.json` is the first answer less `id`, `digests` and `given_up`, with `format`, the time `taken`, the `generation` that its name has, if any, and `checksum`, the CRC32C of the other members as compact JSON.
The format is 2, or 1 for a cluster with one partition and no ancestors. An empty `ancestors` is left out. The names of partition 3's files begin with `p3-`. Each file is kept as `NAME.CRC32C`,
and is as [a node stores it](store.md).
