# Writes by filter, sums and preconditions

Closing a shop took an export and a hundred batches, and shoppers saw it half closed. Selling the last item was a race between a get and a patch.

## The log stays physical

Logging the filter would be one short record. But replicas would have to search and to index, which they never do, and two releases would have to
agree on every filter for ever. So the primary turns the batch into an ordinary `COMMIT`: a million deletes are about a megabyte of positions, and a million new
stocks are overlays.

## A million listings that must be indexed again

`set: {"condition": ...}` rewrites every listing: 500 MB, twice the largest record, and some 25 s of CPU. These were weighed, and only the last was built.

| design | why not, or why |
| --- | --- |
| Refuse it | It is the commonest bulk edit after prices. |
| Many records, hidden until the last | A takeover must roll back deletes that replicas have applied, or finish a logical operation. Other writes wait throughout. |
| Build one file within the flush | Simple and atomic, but other writes wait 15 s. |
| Build it ahead, and follow the journals as a merge does | The inputs are every segment, so merges would stop, or moves would have to be traced through them. A listing that comes to match is in no journal. |
| Build it ahead as a *cache* | The last flush does the whole batch again on the newest state. The file only saves it the indexing. |

With a cache nothing has to be tracked, and nothing is logged before the one record, so a takeover needs no new rule. The flush keeps a doc of the file if the listing comes out the
same, lays an overlay on it if only a price has moved, indexes the few others, and deletes the docs that it did not use. Replay already
added a commit's segments before its deletes and patches. The file is offered and copied as a merge's is.

What a line does to one listing depends on no other. So a bulk flush takes each listing through the whole batch by itself, in eight jobs, and keeps only positions
and overlay bytes. The usual flush holds several objects for each line, which a million would have made some 300 MB.

One seller with 1,000,000 of 4,000,000 listings, through HTTP, with a primary and a standby on a machine at three times its capacity. One run each, beside a writer that
patched that seller's prices; a reader that counted every 100 ms saw only none or all.

| batch | answered after | the longest that another write waited |
| --- | --- | --- |
| Set or add to the stock | 1.2 and 1.4 s cold, 0.37 s warm | The same |
| Set a keyword, first version | 15 to 16 s | 1.2 to 1.6 s |
| Set the stock with a version | 2.1 s | The same |
| Delete, all with versions | 2.7 s | The same |

The loop itself was held for 0.1 to 0.37 s, by applying the record. The keyword's last flush spent 4.3 s of CPU on unpacking, patching and comparing listings that
had not changed. A doc whose segment and overlay are as they were is now kept unread, if the batch is one line without a version.
Versions are still slow: each listing's row is written anew within the flush. They could be built ahead in the same way.

Expired deletes are swept one moment at a time, on the assumption that a moment has few. A million in one would have stalled a flush a day later, so each 4,096 get a
millisecond of their own.

## A refusal is a read

A 412 says that the stock was 0. The flush sees uncommitted records, and a deposed primary sees old ones, so the first could turn a buyer away for a sale
that is then lost. The refusal therefore waits until a later record commits, and logs one that changes nothing if none comes. The weakening
`PRECONDITION_ON_UNCOMMITTED_STATE` removes that wait.

Remembering refusals under their key would settle the one doubt that is left, a 412 after `outcome_unknown`. But a retry after a restock would then fail for ten minutes, and
every other refusal speaks only for its own try.

## What the checks found

- The sender gave up after 10 s, so every large rewrite would have ended in `outcome_unknown`. The primary now says `Working`.
- A fault run failed a write in a handover: the old primary refused the batch that it was building. It now bounces it, and the sender takes it to the successor.
- At first only 2 of 150 simulated seeds built anything ahead, since their catalogues are tiny. The threshold became part of the tuning, and 69 commits in 300 seeds had such a file.
