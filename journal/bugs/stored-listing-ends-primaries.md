# A stored listing ended each primary that indexed it for a new field

**Found by** a model, from the lead that [an earlier fix](number-table-ends-primaries.md) left: a re-index built whatever listing it met.

**How it showed.** Nodes had heaps of 512 MiB. Eight listings each had 1 MB of the worst known text, outside the schema, and a re-index made it a field. The primary ended with `OutOfMemoryError`, and so did its successor.
So did a primary with sixteen listings a third as large, each of which could have been put, when a `patch_where` and a re-index met them together. A first try, with six listings, ended nobody.

**Cause.** A flush checks what a batch takes to index. A re-index and a write by filter that indexes ahead did not, and up to six of their jobs each built a listing that no budget counted.

**Fix.** `Document` stops collecting terms at a third of the heap, which is the limit for a put, and refuses the listing by its id. A batch gets `too_large`. A change of the schema is given up, as one that does not fit the disk is,
and the log names the listing. Those jobs also take turns for any listing that could outgrow a run, which is 16 kB at 512 MiB and 134 kB from 4 GiB up.

**Rejected.** Indexing such a listing without the field would make answers depend on the primary's heap. Trying for ever would leave `schema add` waiting, and its segment unmerged.

**Tests.** `SwollenListingIT` failed before, by never giving the change up: its one listing is not enough to end a node. Both kinds of run above then left every node up. The taking of turns has no test of its own, since its failure needs jobs to coincide.

**Cost.** A catalogue of such large listings is indexed again on one core. A change that a lone job would just have managed is given up, if a listing takes over 170 times its size. Speed was not measured.
