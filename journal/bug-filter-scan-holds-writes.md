# The selection of a write by filter holds all other writes

**Open. It was found too late for a fix to be tested, and none was built.**

**Found by** the model tester of the limits and the manual. `{"delete_where": {"description": {"exists": false}}}` held other writes for 1.5 to 1.8 s at a million listings, on a busy machine.
With 32 lines of 200 such conditions on 100,000 listings, every other write timed out until the run ended 85 s later, in 3 runs of 3. The nodes showed no trouble, and a handover was refused.

**Cause.** `exists` on a text field reads every stored listing. `BulkWriter` runs `Targets.find` in the lane of flushes, and `Targets.select` gives the planner no checkpoint, so the scan is never counted, timed or cancelled. A draft selects once more in its last flush.

| considered | why not |
| --- | --- |
| Refuse the batch after so many bytes read | That refuses an ordinary clean-up from about a million listings on. |
| A time limit, as searches have | The refusal could not be final, so a client would repeat it, and hold the others each time. |
| Scan each field once for a batch | It ends the minutes for this filter, and not the scan itself. |

**To try.** Select in a draft's lane, with a checkpoint that sees the client leave, and test only the listings that changed meanwhile in the last flush.
