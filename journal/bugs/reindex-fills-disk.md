# A re-index that could not fit filled the primary's disk first

**Found by** the model tester of the core, as a lead from [the same fault of `patch_where`](patch-where-fills-disk.md). A model fixer reproduced it.

**How it showed.** Three nodes had 44 MiB free each. A stored member of 3,000 listings, with 400 different codes in each, was made a text field. The rewrites took the primary's disk to no free byte. Meanwhile 21 puts and 2 deletes got 503, and a cursor in use expired. The change was given up after 33 s.

**Cause.** A rewrite reserves three times its input, which is too little whenever the new index is larger than the old. Nothing held it to that: it learnt [the right multiple](schema-change-refills-disk.md) only by running out of disk. Its scratch file was also not counted against the reservation, so those bytes were held twice, and puts stopped early.

**Fix.** A reservation counts all of its job's files. Jobs whose size is a guess, which are rewrites for a next schema and batches indexed ahead, may together pass their reservations by half of the room that no job was given. Then they are stopped. A stopped rewrite works out its whole size from the listings that it has analysed, so the next try is given enough or does not begin. Other merges are never stopped: their size is known, and they free a full disk.

Two simpler rules were rejected by reasoning. Stopping at the reservation itself would fail the first rewrite of nearly every added field, on any disk. Learning only from the bytes written would raise the multiple in steps, until a try took all the room after all.

**Test.** Two cases of `OverrunTest` left 0 bytes free without the fix, and the third shows that a rewrite may pass its reservation where there is room. On real processes the same change was given up after 16 s, with at least 14 MiB free and every request answered with 200.

**Cost.** A rewrite that needs over half of the spare room on top of its reservation is done twice. Its size is then an estimate, so a change that would barely fit may be given up. A batch in that position is refused. Rewrites that do fit still count against `--max-pinned-bytes`: in a run with ideographs no write was refused, but a cursor expired at a limit of 18 MiB.
