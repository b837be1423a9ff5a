# The selection of a write by filter holds all other writes

**[Fixed](#the-fix) in the release after the one in which it was found.**

**Found by** the model tester of the limits and the manual. `{"delete_where": {"description": {"exists": false}}}` held other writes for 1.5 to 1.8 s at a million listings, on a busy machine.
With 32 lines of 200 such conditions on 100,000 listings, every other write timed out until the run ended 85 s later, in 3 runs of 3. The nodes showed no trouble, and a handover was refused.

**Cause.** `exists` on a text field reads every stored listing. `BulkWriter` runs `Targets.find` in the lane of flushes, and `Targets.select` gives the planner no checkpoint, so the scan is never counted, timed or cancelled. A draft selects once more in its last flush.

| considered | why not |
| --- | --- |
| Refuse the batch after so many bytes read | That refuses an ordinary clean-up from about a million listings on. |
| A time limit, as searches have | The refusal could not be final, so a client would repeat it, and hold the others each time. |
| Scan each field once for a batch | It ends the minutes for this filter, and not the scan itself. |

**To try.** Select in a draft's lane, with a checkpoint that sees the client leave, and test only the listings that changed meanwhile in the last flush.

## The fix

A filter gets 50 ms or 32,768 steps of its turn (`TurnLimit`). If that is not enough, it leaves the queue and runs in the drafts' lane, on a pinned manifest. Every commit meanwhile tells it which ids were written.
Its last turn puts the filters to just those listings, under a limit again. Every 5 s its client is asked for, and two misses in a row end it.

| question | options | chosen |
| --- | --- | --- |
| Which filters run beside the flushes? | All of them: one path, but each small `delete_where` loses its place, needs a round trip, and waits behind other sellers' scans. Those that look costly: `exists` on text is not the only slow condition. | Try each, briefly. At most 50 ms are wasted. |
| Time or count? | A count alone misses listings of 1 MB. Time alone never fires in the simulator, where jobs take none. | Both. Neither refuses a batch: it only moves the work. |
| How are changed listings tested? | `ListingFilter` reads and decodes each listing, even for a filter on one keyword, and a large draft sees 100,000 changes. | The planner's `keepMatches`, which uses the index as the scan does. |
| Do merges wait for the scan, as for a draft? | Then a scan of minutes would stop a change of the schema, and the freeing of a full disk. | They wait 2 s. A longer round lets them go, and the next round finds merged listings by id. |
| Is it enough to check afterwards that no part was merged? | That was my first plan. But small segments and rows of versions merge several times a second under load, so no round might ever pass. | Hold the parts for a bounded time. |
| May one scan hold up another seller's large filter? | Drafts were made one at a time, for the heap's sake. | A round that has lasted 2 s no longer counts, up to three at once. |
| End at the first sign that the client has left? | A client with a short timeout repeats its batch, and some check would fall between two tries. | Two misses, 5 s apart. |

Each further round doubles the last turn's limit, up to 800 ms. After ten rounds the batch gets `overloaded`: listings then change faster than its filters can test them, and it could only finish by stopping them.
A selection now also counts as large by its listings' bytes, since 30,000 listings of 100 kB are no short turn either.

In one run of the tester's script with 6,400 conditions, on a crowded machine, another seller's longest wait was 0.06 s. Its form with a million listings did not finish in the time that it was given, on either release, so that is not measured.

**Tests.** `SlowFilterTest`, whose four cases failed before, and four weakenings. `BulkDraftTest` now lets merges pass the selection, and compares with a store that ran the batch last. `WriteOrderIT` is the script's port.

**What is left.** A slow filter whose listings must be indexed ahead scans three times, and other batches that need indexing ahead wait for two of those.
A commit of over 262,144 listings by another filter makes a scan start again. The batch of 6,400 conditions is still slow for its own client, since each condition reads the listings anew.
