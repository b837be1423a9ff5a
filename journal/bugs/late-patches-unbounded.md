# A merge's late patches were one piece

Found by two model testers, one reviewing the design and one testing at size.

## How it showed

Patches that arrived during a long rewrite ended the primary with `OutOfMemoryError`. Those that arrived while the output was copied made a `MERGE` record
of 144 to 193 MiB, from small patches alone. It held up all writes for seconds, or on a slow link [for good](large-record-never-ships.md).

## Cause

The trailer and the record were each built in one growing array, and read into one. Their size is the stream's rate times the merge's or the copy's time.

## Fix

- The trailer is written and read in pieces of 256 KiB. Its format is the same, so one that an older release wrote is read that way too.
- A record carries at most 8 MiB of late changes, deletes included. More go into *rounds*: files that are copied ahead like the output, beside the log and not in it, and that each
  node applies off its loop as they come. The record names them. That is log format 3.
- Rounds must shrink. They are compressed, each waits for slow replicas for 80% of the time that the last took, and `Pursuit` slows the writes if the standbys' own link is too slow.
- Until the formats rise, a record carries at most 64 MiB, and a merge with more is begun again. That ends too, since full journals take no more patches.
- A merge of small segments with large journals gets a file, where its output rode in the record.

## What was not taken

- *Let every node move the patches itself,* from the inputs' journals. Nothing would cross twice. But only what is new since the output was written may be carried, or a second edition gets a member twice,
  and a checkpoint or an image keeps no history from which to tell that.
- *Index the listing again once the late patches pass a bound.* It needs no format, but turns 30 bytes on the link into several hundred, just when the link is the problem.
- *Several small records before the `MERGE`.* They would queue in front of commits, and a half-built output would have to be in every checkpoint.

## What failed

The script with a replica at 70 Mbit/s failed twice with rounds in place: the replica refused reads for 20 s, and then for 35.

- The first rule stopped waiting for replicas once a round was over 60% of the last. Patches of one listing fold into one, so long rounds are all nearly the same size, even while the replica gains. The rule is now about time.
- The rounds came at about 3.3 MB/s, by estimate, and the log left the link under 5. Compressed, they went 63, 29, 14, 7, 3, 2 and 1 MiB, and no read was refused.
- A replica that changes its parent is in nobody's report for a moment, which can let a merge through. An offer that has waited for long must now be settled for a second. This went in together with the compression, so what each gives alone is not known.

## Tests

`RoundsTest` has a slow replica and a takeover. `LargeTrailerTest` ends with `OutOfMemoryError` without the fix. All of `LateChangesTest` fails without it. Random cluster runs draw a tiny limit, and must meet merges with rounds; the first 600 seeds,
with the limit tied to the size of inline merges, met none.

## Cost

Log format 3. Late patches still cross each link twice. A large merge is logged later by the time of its rounds, and so its inputs stay longer. On a link under about twice the log, some writes get `overloaded` at the
end of a large merge. Speed was not measured.
