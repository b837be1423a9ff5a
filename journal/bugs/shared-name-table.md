# One table of JSON names served all requests

**Found by** the tester of guards and the stress tester, both models.

**How it showed.** After some thousand attribute names like `carton_size_120x250x310_mm`, valid puts got 413, and a patch or a re-index of those listings ended each primary. A `search`
key could spoil a writer's requests in the same way, or fill the heap with names of 49,000 bytes.

**Cause.** Jackson keeps the names that it has met in a table for each factory, and there was one factory. Its hash adds up the groups of four bytes after the twelfth, so such names collide
whatever the seed, and it throws when too many do. Flushes parse stored attributes again, so their success depended on what else the process had read.

**Fix.** No table: `CANONICALIZE_PROPERTY_NAMES` is off in `Json`, in the Java client and in the oracle. Jackson then reads chars, with two consequences.

- It gives no byte offsets, by which `LineReader` cuts values out as they were written. It counts the bytes up to each char offset itself, going forward only.
- It replaces bytes that are not UTF-8 in silence. `Json.read` checks them first, with the decoder that batches already used.

**Not taken.** Turning off only the overflow check keeps the names on the heap. A factory for each request keeps nothing, but colliding names within one body are still searched one by one.
The byte parser cannot run without a table: it always adds to the one that it is given.

**Tests.** `OddDataTest.anyNumberOfAttributeNamesOfOneShapeIsTaken` failed before. `JsonTest` holds the two properties. The testers' four scripts hold.

**Healing.** On `7a438ea`, adding the field ended two of three nodes, and one more after a restart. Started on the fixed build they all served, with 5,400 of 5,400 listings, and a filter on the field worked.

**Cost.** Each line is decoded once more, and each name is a new string. Not measured. The limit on a name is 50,000 characters, where it was as many bytes.
