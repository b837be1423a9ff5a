# HTTP API

Every node serves the whole API over HTTP/1.1, with keep-alive and pipelining. The members that
describe a query (`q`, `filter`, `sort` and the rest) are in [search.md](search.md).

| request | purpose |
| --- | --- |
| `POST /v1/writes` | [Write](#writes) a batch |
| `POST /v1/writes/settle` | [Settle](#settling-a-write) a write whose outcome is unknown |
| `PUT`, `PATCH`, `DELETE /v1/listings?id={id}` | Write [one listing](#one-listing) |
| `GET /v1/listings/{id}`, or `?id={id}` | [Get](#get) one listing |
| `POST /v1/gets` | [Get many](search.md#get) listings, in the order asked |
| `POST` or `GET /v1/search` | [Search](#search) |
| `POST /v1/searches` | [Several searches](#several-searches) from one snapshot |
| `POST /v1/export` | [Stream](#export) every match |
| `GET /v1/status`, `/v1/cluster`, `/health/live`, `/health/ready`, `/metrics` | [Watch](#operations) a node or the cluster |
| `POST /v1/cluster/handover`, `/v1/cluster/recover`, `/v1/cluster/remove` | Change the primary, or stop listing a node |
| `/v1/config` and below | [Read or change](#operations) the limits, the schema and the [synonyms](matching.md#synonyms) |
| `GET /openapi.yaml` | All of this, for [generating a client](client.md#other-languages) |

Bodies are uncompressed UTF-8 JSON, whatever their `Content-Type` says. A `GET` has none. An unknown or repeated member
or parameter is refused. A cluster with [secrets](security.md) speaks HTTPS, and wants a key in
`Authorization: Bearer`. [limits.md](limits.md) has every limit.

Every answer of the API has `Cache-Control: no-store`, and none has an `ETag`. A request with `If-Match`,
`If-Unmodified-Since` or `Content-Range` gets `invalid_request` and is not applied. So does one with
`If-None-Match`, unless it is a `GET` or `HEAD`. To order writes, give them [versions](versions.md) or an [`if`](conditional-writes.md#preconditions).

An address can pass to another cluster, and through a tunnel the addresses that `/v1/cluster` lists may lead to one. So send that answer's `cluster_id` with
every request, as `Tessera-Cluster: ID`. A node of another cluster then answers `wrong_cluster`, and does nothing.

## Writes

A *batch* is one request, with one operation on each line. It becomes visible all at once or not at
all. Any node takes it and passes it to the primary.

```sh
curl $NODE/v1/writes -H 'Idempotency-Key: order-7731' --data-binary '
{"put": {"id": "a1", "title": "Red kettle", "price": 19.99, "stock": 3}}
{"patch": {"id": "a2", "price": 17.50, "description": null}}
{"delete": {"id": "a3"}}'
```
```json
{"seq": 1042, "token": "...", "missing": ["a3"]}
```

To send a file, use `--data-binary @FILE`: curl's `-d @FILE` removes the line breaks.

| operation | effect |
| --- | --- |
| `put` | Creates the listing, or replaces all of it |
| `patch` | Sets the top-level fields that it names, and removes those set to `null` |
| `delete` | Removes the listing |

- The answer means that the batch is durable on the primary and on a standby, or on two if there are three.
- `seq` is the batch's place in the commit order: 1, 2, 3 and so on, with no gap unless writes [may have been lost](replication.md#when-the-cluster-waits). A change of the schema or the synonyms takes one too.
- `missing` lists, in line order, each `patch` or `delete` that found no listing. It changes none, though its [version](versions.md#rules) is kept.
- An operation may carry a [`version`](versions.md), so that updates can arrive out of order. The answer then has `stale`. [`restore`](versions.md#exports) writes back an exported listing with its versions.
- A line may [add to a number, have a precondition, or select its listings by a filter](conditional-writes.md).
- A `put` or `patch` with `"misfits": ["grams"]` stores its value for that field even if it [does not fit](schema.md#adding-a-field), and then does not index it. That is for restoring exported listings. In the Java client it is `withMisfits`.
- One invalid line refuses the batch. The error names the line and the field.

### Skipping invalid lines

With `invalid=skip` the valid lines commit as one batch, even if there are none, and `rejected` lists the others. In Java that is `writeSkippingInvalid`.

```sh
curl "$NODE/v1/writes?invalid=skip" --data-binary '{"put": {"id": "a1", "price": 19.99}}
{"put": {"price": 5}}'
```
```json
{"seq": 1043, "token": "...", "missing": [], "rejected": [{"line": 2, "code": "invalid_request", "detail": "field \"id\": is required"}]}
```

A line is invalid for its own text and the schema. A failed `if`, a version below the floor or a limit of the whole batch still refuses all of it.

### One listing

`PUT`, `PATCH` and `DELETE` are batches of one, with the same answer.

```sh
curl -X PUT "$NODE/v1/listings?id=a1" -H "Idempotency-Key: $(uuidgen)" -d '{"title": "Red kettle"}'
```

- A `PUT` or `DELETE` needs an `Idempotency-Key` or a [`version`](versions.md) parameter, since any proxy may repeat it after later writes.
- A write to `/v1/listings/{id}` must have the same `id` in its body or query, since a proxy may rewrite the path into another listing's.

### Repeating a write

After `outcome_unknown`, `internal_error`, a timeout or a broken connection, the batch may or may not
have committed. Send it again, to any node, with the same `Idempotency-Key`. If it did commit, nothing
is applied and the first answer comes back. Keys survive failovers and restarts, and are kept for at
least 10 minutes. The same key with another body, or another `invalid`, gets `key_reused`.

A key has one final answer. If the primary refuses the batch with 400, 412 or 413, it commits that refusal under the key, and every try gets it,
with `"remembered": true`: none was or will be applied. To ask again, or to send a corrected batch, take a new key. Any other refusal is about that try only, and
an earlier try may still commit. Changes of the configuration take keys in the same way.

### Settling a write

A write that got no answer may still be applied, and after later ones if it was [held up](#late-requests). If you do not repeat it, settle its key before you write those listings again.

```sh
curl -X POST "$NODE/v1/writes/settle?age_ms=45000" -H 'Idempotency-Key: order-7731'
```

| answer | the write |
| --- | --- |
| 200, with the write's own answer | Was applied. |
| 409 `settled`, or its own refusal, with `"remembered": true` | No try will be applied from now on. With `"never_applied": true`, none ever was. |
| 410 `write_lost` | Was applied, and a recovery may since have given up any part of it. A repeat gets this too. |
| `outcome_unknown`, or any other | Is still in doubt. Ask again, on any node. |

`age_ms` is the time since the first try. `never_applied` needs one within 10 minutes, or `keys_kept_ms` after any recovery or restore. Requests under `/v1/cluster` ignore keys, and cannot be settled.

### Late requests

A write, or a change of the configuration or the primary, is started only while its client waits. So keep the connection open, in both directions, until the answer. One whose client has left, or that a node had while it stood still
for 1 s, is refused with `unavailable`. If the pause overflowed the accept queue, so is the first request of each new connection for as long again, up to 66 s. The primary starts one within 250 ms of its client last being seen, or two round trips of a slow link.
Writes and changes of the configuration take effect in the order in which they start. A [write by filter](conditional-writes.md#cost) that lets others pass, or a batch that is passed while it waits for a partition, starts anew, if its client still waits.
A pipelined one that has no deadline waits a round trip more, in which the first byte of its answer is sent, to see that its client is there.

A proxy or a link that delivers a request late, and hides that its client has left, makes it look new. To rule that out, settle its key, or say when you will give up, in either header.
[Behind Varnish](deployment.md#behind-a-proxy) one is required.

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
| `at` | Exactly that snapshot. Use the `token` that a read returned: a write's may name no snapshot. Its `snapshot` number works too, but in a [restored or newly founded](backup.md#restoring) cluster only beside that `token`. |
| `wait_ms` | How long the last three may wait before `too_stale`. The default is 250. A read of a snapshot whose lease is just ending may wait 2 s. |

A `null` member counts as absent, and so does an empty `token`, `at` or `wait_ms` parameter. Terms that
cannot both be met get `invalid_request`: `at` with `fresh`, or a `token` from after the snapshot that
`at` or a cursor names.

A snapshot stays readable on every node for `--pin-lease` after it was last the newest or in use on any
of them, unless `--max-pin-age` or `--max-pinned-bytes` is reached first. Then it is reclaimed, and
reads of it get `snapshot_expired`, including those in progress. A node that is [short of heap, files or disk](replication.md#old-snapshots-and-disk) may give up its own copy sooner.
It then answers `too_stale`, and another node may still have the snapshot.

## Get

```sh
curl "$NODE/v1/listings/a1?fresh=true&fields=price,stock"
```
```json
{"snapshot": 1042, "token": "...", "listing": {"id": "a1", "price": 19.99, "stock": 3}}
```

An absent listing gets 404 `not_found`, with `snapshot` and `token` in the error's body.

In a path, an id is percent-encoded as UTF-8, and `+` stands for itself. A proxy may rewrite an id that needs encoding, or is `.` or `..`, so for those use
`GET /v1/listings?id=ID`, which takes any id. A path with a bare `/` in its id, or with an empty, `.` or `..` part, is refused.

## Search

```sh
curl $NODE/v1/search -d '{"q": "red kettle", "filter": {"stock": {"gt": 0}}, "limit": 1, "fields": ["title"]}'
curl "$NODE/v1/search?q=red+kettle&limit=1&fields=title"
```
```json
{"snapshot": 1042, "token": "...", "hits": [{"id": "a1", "title": "Red kettle"}],
 "total": {"value": 312, "exact": true}, "next": "..."}
```

Any member may be a query parameter instead. There, `fields`, `facets`, `sort`, `pinned`, `highlight` and `explain` are separated by commas, and
`filter`, `exclude`, `weights`, `boosts` and `part` are JSON. In `pinned` and `explain`, `%2C` is refused; they also take a JSON list.

### Cursors

`next` is present when the page is full. Repeat the request with it as `after`, on any node.

| with `after` | the next page comes from |
| --- | --- |
| nothing, or an `at` that agrees | The cursor's snapshot, so no listing repeats or is skipped. `fresh` is ignored: it chose that snapshot. |
| `newest: true` | The newest snapshot, which is at least the cursor's. It cannot expire, but a listing that changed may repeat or be skipped. |

A cursor that is damaged, or is from another query, sort or cluster, gets `invalid_request`. So does one whose query a change of the schema has given
another meaning. Cursors of releases before 0.4.0 may be refused.
Start again from the first page.

### Several searches

A page of results often needs several searches. `POST /v1/searches` answers up to 32 from one snapshot,
for less CPU than as many requests.

```sh
curl $NODE/v1/searches -d '{"fresh": true, "searches": [
  {"q": "red kettle", "limit": 1, "fields": ["title"]},
  {"filter": {"seller": "s7"}, "limit": 0}]}'
```
```json
{"snapshot": 1042, "token": "...", "results": [
  {"hits": [{"id": "a1", "title": "Red kettle"}], "total": {"value": 312, "exact": true}, "next": "..."},
  {"hits": [], "total": {"value": 58, "exact": true}}]}
```

- `token`, `at`, `fresh` and `wait_ms` go beside `searches`, and hold for all of them.
- Each search may have its own `after` and `newest`. A cursor holds all the searches to its snapshot, so
  cursors must agree. Either endpoint takes the other's cursors.
- One invalid search refuses the request, and `detail` starts with its place, such as `searches[1]`.

## Export

`POST /v1/export` takes [a search's words, filters and `fields`](search.md#export), and `part` and `after`. It streams every match
in rank order as NDJSON, as fast as the client reads.

```
{"snapshot": 1042, "token": "..."}
{"listing": {...}}
{"cursor": "..."}                    after every 1,000 listings, and with each early patch if "deleted" is asked for
{"done": true, "count": 81234}
```

An export is whole only if it ends with the `done` line. One that fails after it has begun ends with
`{"error": {...}}`, holding an [error body](#errors), and the connection is then closed without the final
chunk, so HTTP clients report a failure too. HTTP/1.0 has no chunks, and a proxy may hide the cut, so there an export [must be vouched for](deployment.md#behind-a-proxy).

To go on after a cut, drop the listings received since the last cursor, and repeat the request with that
cursor as `after`, on any node, within `--pin-lease`. The new response starts with its own `snapshot`
line, and its `count` covers only its own listings.

`part: [i, n]` exports slice i of n, from 0. Slices are the same on every node, so give each to another
replica, all with one `at`.

`versions: true` and `deleted: true` add [versions and remembered deletes](versions.md#exports). `has_versions` in `GET /v1/config`
says whether there are any.

`misfits: "FIELD"` keeps only the listings whose value for an [added field](schema.md#adding-a-field) does not fit its type, and so is not
indexed. The last line's `count` is their number. Every match is read, and a cursor also comes after each 1,000 that are left out.

## Errors

Errors are `application/problem+json`. Those that are retryable carry `Retry-After`, and may succeed at
once on another node.

```json
{"status": 503, "code": "too_stale", "detail": "...", "retryable": true}
```

| status | code | retryable | cause |
| --- | --- | --- | --- |
| 400 | `invalid_request` | no | `detail` says where and why. A method that the path does not take has this code with status 405. |
| 401 | `unauthorized` | no | The [API key](security.md#roles) is missing or unknown. |
| 403 | `forbidden` | no | The key's role is too low, or the request came [from a web page](security.md#without-secrets). |
| 404 | `not_found` | no | No such listing, or no such path. |
| 409 | `settled` | no | The `Idempotency-Key` was [settled](#settling-a-write) before anything was applied under it. |
| 410 | `snapshot_expired` | no | The snapshot was reclaimed. |
| 410 | `write_lost` | no | A forced recovery or a restore gave up what the token, cursor or `at` names. Drop it, and read anew. |
| 412 | `precondition_failed` | no | An operation's [`if`](conditional-writes.md#preconditions) does not hold. Nothing of the batch was applied. |
| 413 | `too_large` | no | Past one of the [limits](limits.md). |
| 421 | `wrong_cluster` | yes | The node is not of the cluster that `Tessera-Cluster` names. |
| 422 | `key_reused` | no | The `Idempotency-Key` belongs to another batch. |
| 429 | `overloaded` | yes | The request was shed. A write was not applied. |
| 500 | `internal_error` | no | A bug. The node's log has the cause. A write may have committed, and [a repeat with its key](#repeating-a-write) finds out. |
| 503 | `too_stale` | yes | The node did not reach the `token`, `at` or `fresh` in time, or lacks an old snapshot that another node may have. |
| 503 | `lagging` | yes | The node cannot show that it is within `--max-lag`, has found damaged data and is repairing it, or cannot get a partition's answer. |
| 503 | `unavailable` | yes | There is no primary, standby or disk space. The write was not applied. |
| 504 | `outcome_unknown` | yes | The write may yet commit. [Repeat it](#repeating-a-write) with its key. |

### Overload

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
| `version_bytes`, `version_floor` | What [versions](versions.md#room-on-the-disk) and remembered deletes take of the disk, and the floor that frees it. |
| `free_disk_bytes`, `short_of_disk` | What it could still write, and whether that is [so little](formats/store.md#a-full-disk) that as the primary it would take only deletes. |

`GET /v1/cluster` describes them all, and their [partitions](partitions.md#operating):

```json
{"cluster_id": "4417", "epoch": 3, "primary": "n0", "can_fail_over": true, "cannot_fail_over_because": null, "waiting_for": [],
 "can_lose_nodes": 2, "can_lose_zone": true, "coordinators": [{"address": "127.0.0.1:7500", "up": true}],
 "nodes": [{"name": "n1", "role": "standby", "http": "127.0.0.1:7701", "serving": true, "ready": true, "lag_ms": 41, "parent": "n0",
            "trouble": null, "missing": false, "last_heard_ms": 0}]}
```

`primary` is `null` while there is none, and `waiting_for` names the nodes without which none can be
chosen, or `tessera recover --new-cluster` after [a lost record](replication.md#a-lost-record). `parent` is the node from which a node takes the log. `trouble` says why a node
[stands aside](replication.md#damage) or [is not `ready`](replication.md#leaving-the-rotation), or that it is stopping or [short of disk](formats/store.md#a-full-disk). `formats` and each node's `reads` are for
[rolling out a release](replication.md#rolling-out-a-release).

A node that does not answer is `missing`, and stays listed until it is removed, through any restart of the others. One that only the coordinators have lost is asked through the relay tree. A missing node's `last_heard_ms` is the time since the
coordinators last heard from it: up to 5 s too long, or 0.1 s for each node above 50. A coordinator is `up` while it is part of a quorum, as of 12 s ago at most.
`cannot_fail_over_because` says in words why `can_fail_over` is false. `can_lose_nodes` and `can_lose_zone` say [what could be lost at once](replication.md#what-is-survived-without-an-operator).

| request | effect |
| --- | --- |
| `GET /health/live` | 200 while the process answers at all. |
| `GET /health/ready`, `OPTIONS /` | 200 while the node serves reads, is warm, is not [doing much worse than the others](replication.md#leaving-the-rotation) and is not stopping, and otherwise 503. Point load balancers here. While a partition is down a node stays ready, for the other partitions' gets and writes, until it trails by `--max-lag`. A node that starts with 250,000 listings or more is warm once it has loaded its segments and rehearsed searches, for 20 s at most. It answers reads meanwhile. |
| `GET /v1/config` | A [read](#snapshots-and-tokens) of a snapshot's `limits` and `schema`. With `fresh` or a `token`, it has every change that was acknowledged before it, even one that takes no seq, so it needs a primary. `schema_since` is the first snapshot with that schema. `adding` is `null`, or the `fields` that are being added and the `listings_left` to index. `reindex` is `null`, or the next `schema`, with `listings` and `listings_left`. |
| `PATCH /v1/config/schema` | Begins to [add](schema.md#adding-a-field) `fields`, given as in a schema file. Answers `{"seq", "token"}` at once. Safe to repeat. |
| `POST /v1/config/reindex` | Begins a [re-index](schema.md#re-indexing) for the `fields` and the `analysis` given, as in a schema file. Answers `{"seq", "token"}` at once. Safe to repeat. |
| `DELETE /v1/config/reindex`, `DELETE /v1/config/adding` | Either gives up the re-index and the fields that are being added. Needs an `Idempotency-Key`. |
| `PATCH /v1/config/limits` | Sets any of `max_lag_ms` (a lower one is [pending](replication.md#changing-the-configuration) at first), `pin_lease_ms`, `max_pin_age_ms`, `keep_deletes_ms` (each at least 500), [`version_floor`, `version_unit`](versions.md#the-version-floor) and `max_pinned_bytes` (at least 1 MiB, or 0 for [the default](commands.md#init)). Answers `{"seq", "token"}` once that is committed, or is refused as a write is. Safe to repeat. |
| `POST /v1/cluster/handover` | The primary passes its role to the standby named by `successor`, or else to either. No write is lost. Answers `{"primary": NAME}`, or `unavailable` if there is no primary. |
| `POST /v1/cluster/remove` | Stops listing the node with this `name`, until it starts again. Answers `{"removed": NAME}`. Refused while the node runs, for 15 s after a crash, and while it is in the group. |
| `POST /v1/cluster/recover` | Chooses a primary without the nodes in `waiting_for`, and **gives up any write that only they hold**. Needs `{"accept_data_loss": true}`, and as `give_up` the names of any [lost pieces](replication.md#damage) or silent nodes to go on without, which a refusal lists. It waits until the new primary has a standby, and 33 s for a silent old primary's lease. Answers `{"primary": NAME}`. With `"new_cluster": true` and the names of `nodes` it founds [a new cluster](replication.md#a-new-cluster), and the answer has its `cluster_id`. |

[Monitoring](monitoring.md) has `/metrics`, `/v1/storage` and the dashboard, and [Backup](backup.md#over-http) has `/v1/backup`.
