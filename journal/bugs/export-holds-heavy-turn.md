# One export stopped all heavy searches

**Found by** the reviewer of the design, a model.

**How it showed.** An export with a word, and a slow filter that passes nothing, kept a node of four cores from answering any heavy search, even after its client had left.

**Cause.** Planning asks whether anything matches exactly, which can test every candidate. The export planned with a checkpoint that did nothing, while it held the only turn.
The wait for a turn had no end of its own.

**Fix.** An export has a real checkpoint, which gives way, and stops it when its client or its pin has gone. A condition on text runs it at each listing. A wait for a turn looks
at its request every 50 ms, and a [timer](hung-disk-hangs-searches.md) answers at the deadline. Exports had two threads on a small heap, so two slow ones would still have held up
the rest; each running slice has a thread of its own, and turns share out the cores.

A lead in the same review was mended too: an export of `misfits` that had passed over listings could read its place from a segment that had since been unloaded. No test shows that race.

**Tests.** `ExportEndingsTest.slowPlanningHoldsUpNoOtherExportAndEndsWithItsClient` failed before, since planning never looked at its request. `HeavyShareTest` ends a wait.
`ConcurrentSearchesTest` sends eight clients through one turn. In the reviewer's script the search is answered at once.

**Cost.** Up to 64 threads for exports. Not measured.

**Left.** A write by filter selects with no checkpoint. It takes no turn, so it holds up no search.
