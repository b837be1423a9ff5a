# A refused search left its hits for the next

**Found by** the search tester, a model, by reading.

**How it showed.** An answer was refused as too large just as its buffer grew within `"hits":`. The next search on that thread, from another client, began with
the refused one's hits. A get returned another listing.

**Cause.** The hits were added to the thread's `HitWriter` before the `try` whose `finally` cleared them. More generally, every reused buffer relied on its last user
to clean up, on each path by which that could end.

**Fix.** `Searcher` takes its scratch for a read, and puts it back only when the read has returned. Whatever is thrown, and wherever, the next read starts with new buffers.

**Tests.** `IsolationTest.anAnswerThatIsCutShortAtAnyByteLeavesNoHitForTheNext` cuts a search and a get of many at every byte; before, a get of the kettle gave a knife.
`RankedWordsTest` cuts searches at random checkpoints and bytes between those that it checks, and the fuzzer cuts each search halfway and asks it again.
The tester's script gives 0 of 5. On its heap of 1 GB, its repeated answers of 75 MB were given in two early runs, and got a retryable 429 in two later ones, on a busy machine. With 2 GB it ran.

**Cost.** A search that outlasts its slice on the event loop also ends by a throw, so the loop's next search allocates up to about 1 MiB, and more for facets
of very many values. Not measured.
