# Out-of-order updates

Feeds that go through queues, retries or several producers deliver updates late and twice. Give each operation a `version`,
from a counter or a clock of the system that owns the listing, and a late one cannot undo a newer one.

```sh
curl $NODE/v1/writes --data-binary '
{"put":    {"id": "a1", "title": "Red kettle", "price": 19.99, "stock": 3}, "version": 1}
{"patch":  {"id": "a1", "stock": 2}, "version": 3}
{"patch":  {"id": "a1", "price": 17.50}, "version": 2}
{"delete": {"id": "a1"}, "version": 1}'
curl -X PATCH "$NODE/v1/listings?id=a1&version=4" -d '{"stock": 1}'
```
```json
{"seq": 1042, "token": "...", "missing": [], "stale": ["a1"]}
```

The late price is applied, because no newer operation has set the price. The delete is stale. In Java, write
`Operation.patch("a1", changes).version(2)` and read `Written.stale()`.

## Rules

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
  [repeat](api.md#repeating-a-write) gets the first answer, `stale` included.
- A delete of an absent listing is `missing`, and its version is kept all the same, so it may arrive before its put.
- So is a patch: the fields in which it is newer are held, and an older put that comes later gets them. If it is newer in none, it
  is in both lists. A line with an [`if`](conditional-writes.md) is not held: send it again once the put is in.
- `add` [takes no version](conditional-writes.md#versions).
- Nothing is remembered of an id that never had a version. A delete without one keeps the versions that its listing had, so only a newer put brings it back.
- Only [exports](#exports) return versions. To lower a listing's, as after a mistake, delete it with `"forget": true` and no version, and put it again.
  That works beside `delete_where` too, and is `Operation.forget` in Java. A late put is then taken as well.

## Backfills

To send listings again with the versions that they had, as after adding a field, put `"or_equal": true` beside `version`, or call `versionOrEqual` in Java.
An equal version then counts as newer, but only while the listing exists, so it undoes no delete.

```sh
curl $NODE/v1/writes --data-binary '
{"put":    {"id": "b1", "title": "Kettle"}, "version": 7}
{"delete": {"id": "b2"}, "version": 8}
{"put":    {"id": "b1", "title": "Kettle", "brand": "Acme"}, "version": 7, "or_equal": true}
{"put":    {"id": "b2", "title": "Teapot", "brand": "Acme"}, "version": 8, "or_equal": true}'
```
```json
{"seq": 1043, "token": "...", "missing": ["b2"], "stale": ["b2"]}
```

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

Over HTTP these are `version_floor`, `version_unit` and `keep_deletes_ms` of the [limits](api.md#operations). **Nothing lowers the floor**, short of importing an export without
[its last row](files.md#versions-and-deletes) into a new cluster. Load old listings before you set a floor or a unit.

With a unit, the floor rises past each delete that is older than `--keep-deletes`, and no further. So a wrong clock can have late operations refused, but brings no listing back and keeps no new one out.
It first rises when 100 versions of each partition, or most, read as times since 2000, so a wrong unit forgets nothing. A `--version-floor` ahead of the clock is refused.

A floor that looks mistyped needs `--force` (`"force": true`): one far above the usual versions or, without a unit, more than 1 above the newest of them.

A rise takes a seq. The floor and the versions survive merges, restarts, failovers, copies and backups.

## Room on the disk

`version_bytes` in [`/v1/status`](api.md) and in the [metrics](monitoring.md) is what versions take. The primary logs a warning when that passes a quarter of the disk.
Once absent listings take a third, a batch that would remember more of them gets `unavailable`. Listings that exist can be deleted up to a half, or on a short disk, or with `forget`. New ones stop at two thirds.

Then, or on [a full disk](formats/store.md#a-full-disk), raise the floor or lower `--keep-deletes`.
A delete without a version keeps the values of versioned patches, so to free the room of listings that those have made large, delete them with a newer version.

## Exports

[`tessera export`](files.md#export) writes versions, remembered deletes and the floor, and `tessera import` gives them to the new cluster, which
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

`origin` and `origins` name the [Kafka](kafka.md) records that brought the versions. `"hold": true`, which the client of 0.3.0 puts beside restored patches, changes nothing.

## Cost

Versions lie in [segments of their own](formats/store.md#parts), off the heap, which searches never read. A patch of price or
stock is still made in place. A cluster that has never had a version pays nothing; in one that has, a put or delete without a
version costs one more look-up. A version cost 0.1.0 [about 40% more CPU](../runs/first-release-writes.md#versions) an update.

The names and versions of the fields patched since a listing's last versioned put may take 1 MiB, and so may the values that are held for an absent one, measured as a listing. Past that a patch gets `too_large`.
