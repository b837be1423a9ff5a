# `tessera export` ran out of heap on held values

**Found by** a model tester of the fixes. 10,500 deleted listings each held 10 kB from a newer patch, and the export ended with `OutOfMemoryError`.

**Cause.** The command writes a run of listings once their text has 256 KiB. A delete's text is just its id, and its values are in its versions.

**Fix.** The versions count too.

**Test.** `FilesIT.heldValuesThatAreLargerThanTheCommandsHeapAreExported` ran out of heap before. The tester's script holds.

**Cost.** The versions are turned into text once more. Not measured.
