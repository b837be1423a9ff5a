# Heirs and fetching ahead in 0.7.0

The tester was a model. It read the fixes to promotions, and ran the release's own programs for a quarter of an hour on four crowded cores. Each cluster had one coordinator, and two or three nodes in a group.

## Find

`forced-after-return-loses-all` is a loss, and is new with the fix of `heir-forgets-promotion`. An heir returns the writes, and the old source is lost before the heir has copied it. The return's record then outranks the heir's log at each takeover.

- If the heir has been forced by then, it becomes a follower again (3 of 3). Once it copied the old source, and five acknowledged writes vanished. Twice it went on refusing all reads and writes.
- If it has not, it can no longer be forced (2 of 2).

Both controls held.

## What held

- The return worked from 1 partition to 1 with a cut, from 2 to 1, and from 1 to 2 (`returns.py`). Kept tokens read, lost ones got `write_lost` in gets and in the feed, and the heir could be promoted again. With old and empty disks the heir returned the writes with no `recover`.
- When only the heir's primary group went back, and its partitions did not, it waited and named the remedy. No second owner arose. The script counts that wait as a failure.
- An old return did not make a second owner of a follower that went back to an old disk (`stale_return.py`).
- Two runs of `merges.py` had 422 batches of 400 puts of 3 KB, with 25 kills, pauses, cuts and promotions. All 121 exports equalled the model. One run had a node of 0.6.0 in each cluster. The largest segments had about 90 MiB, and nothing showed that a fault met a file that was being passed on.

## Leads

- `openRelease` offers a return for good, even when its cluster is the owner again. Only the other cluster's coordinators keep it from acting on that. Try it with those put back too.
- Not run: `remove --cluster`, `relay-beats-healthy-heir`, `upgrade-strands-follower`, `old-source-never-copies`, `time-vouched-for-runs-ahead` and `move-ends-cursors`, which were only read. Nor were merges of gigabytes, merges with partitions, or a return from 2 partitions to 2.

The return was [taken out](bugs/heir-forgets-promotion.md#why-it-was-taken-out) after this report.
