# A dry run passes a batch that then gets 413

**Found by** a model that checked recorded histories of 0.6.0. It also listed two leads, which held on reading.

**Cause.** Only a batch that was applied had its listings weighed against the heap, and only a record that was logged was measured.

**Fix.** A batch that is only judged is weighed too, without keeping its room. If it is heavy enough to pass a record's 255 MiB, its segments are built and measured.
A builder weighs whatever it is told to withhold, so no message changes. A batch with a filter has its parts measured when they are put together.
Such a batch now tells other drafts of its changes only as it is logged, so a dry run or a refused `at_most` no longer makes them start again. That has no test of its own.

**What stays.** The parts are measured without the record's own few bytes for each changed listing. A dry run does not ask for room on the disk.

**Cost.** A dry run of patches analyses their listings, as the write would.

**Test.** `LargeRecordTest`.
