# Trying to break the fixes of writes

The tester is a model that wrote none of these fixes. It ran the unpacked release, with three or four nodes on four busy cores, so the times are rough.

## The promises

1. Writes take effect in the order in which they start: by id, by filter, and across a change of the schema.
2. A write that waited in a paused node is refused, on any number of connections.
3. `settle` gives a key's one final answer, and the Java client says no more than it knows.
4. No proxy repeats a write, or turns a request to another listing.
5. A deleted listing stays deleted. An export carries the floor. A wrong clock keeps no new listing out.
6. Deletes and the floor free a full disk.
7. A slow filter holds up no other write.

## What held

| trial | record |
| --- | --- |
| 14 clients gave up writes after 4 ms to 1.5 s, settled every key, and all but one then compared a fresh read with a model. They sent amounts, filters, scans, late versions, synonyms and new fields. Half went through an HAProxy without `abortonclose`, or an nginx that repeats. Meanwhile: 4 kills, 8 pauses, 3 handovers and 2 stopped proxies in 140 s. | Of 10,594 keys, 7,346 were applied, 2,869 settled and 379 below a floor that ran 1 s behind the clock. No read or repeat disagreed. |
| Four more clients in that run gave up puts with no key, waited 300 ms, and deleted by id or by filter. | None of 819 came back. |
| A replica's link to the primary was held, with its bytes delivered later. The parent that relayed its writes was killed. | Six counters matched the 2,764 settled keys. A relayed batch of 33 MB took 1.6 s. |
| 3,000 connections each sent a put to a stopped replica, and then to a stopped primary. | All got 503. |
| Ids in paths that were null, empty, nested, doubled or another's; PUT, DELETE and `settle` through Varnish. | Every unsafe form was refused. |
| One key for a change of the limits, another change, and a batch. | `key_reused`, or `settled` if it had been settled. |
| Three disks of 64 MB were filled with 328,000 remembered deletes. | A put passed 4 s after the floor rose. The floor and a settled key survived killing all nodes. |

## What broke

**The Java client's `get` returned another listing.** An nginx with `proxy_pass http://node/$1$is_args$args` passes a path on decoded. `a%41` gave `aA`, `a%20b` gave `a b`, and `a?fields=id` gave `a`.
The client had feared only slashes and dots. Now any id that needs encoding goes in the query, and all 13 ids of the trial come back right. A node cannot refuse these, since what arrives is a sound request for the other id. `RequestsTest`.

**The client's `settle` called an applied write unapplied,** 905 s after it. A program that had been cut off so long would add its amount twice. `repeat()` guarded against that, and `settle` did not.
Remembering old keys in the client would grow without bound, and miss a key that is settled by another process. So the client's keys bear their time, and an old one with no write is `OutcomeUnknownException`. `UnsettledWritesTest`.

**One delete "for all time" let a wrong unit refuse new listings for good.** Versions were seconds, one delete had 2^63 - 1, and `--version-unit ms` was set for 3 s. The floor went to 1,799,321,065,047.
Its cap was the newest version of any absent listing, and is now the newest that it forgets. Each block's least and greatest would give one rise for each row of a block with such a delete, so the sweeper keeps 17 evenly spaced versions. `VersionFloorTest` of the store.

**An import of a CSV export rejected the floor's row,** and so set no floor. The fix's author had just found and mended the same.

**Cheap filters still held all writes.** The turn's limit covered only selecting. But a listing that one line patches is put to each later filter without the index. With 30,000 listings of 60 tags:

| batch | others' longest wait before | after |
| --- | --- | --- |
| One `patch_where`, then 31 `delete_where` of one tag | 7.9 s, and once over 10 s with `outcome_unknown` | 0.3 s |
| 9,900 patches by id, then 32 filters of 3,100 tags | Over 10 s. Among 200,000 listings, the batch got `overloaded` after ten rounds. | 2.4 s |

Three changes did that, and were measured only together. Later filters count in a selection's weight, so the first batch gets a draft. A timer on the flush was rejected, since it could refuse sound batches on a busy machine.
The last flush takes named listings from the draft's selection unless they changed. And a filter first drops the keywords that none of its conditions names. `BulkDraftTest` has the first two.

**Settling shut deletes out of a short disk.** Each refusal is a part, and with no room for a merge they piled up until every delete got "merges are behind". It showed in two runs of three, after 1,200 and 4,000 keys.
Refusing to settle would also stop a client's deletes. So keys count as no debt while the disk is short and no merge of them can start. `ExpiringDataTest`.

After these fixes the first trial ran again, with 2 kills, 6 pauses, 7 handovers and a stopped proxy. Nothing disagreed among 6,425 keys.

## What is left

- Over HTTP, and for a caller's own keys, a forgotten key still gets `settled`. So does the key of a handover, which ignores keys. The manual says both.
- A bare `GET` by path through a proxy that decodes or tidies it still reads another listing.
- A wrong unit still raises the floor too far if an old delete's version is in that wrong unit too.
- The last flush of a write by filter works through every listing that it names or that changed meanwhile. Only the limit on a batch's effort bounds that.
- By the code, a write by filter that outlasts `writeTimeout` never commits on a busy shared client, since another thread settles it before the repeat.
- Not tried: TLS, a cluster with nodes of 0.3.0, and full disks whose ballast is spent.

The first run under faults was thrown away. Its nginx sent a `Host` that nodes refuse, its synonyms were invalid, and one node shut down cleanly on a signal whose sender was not found.
