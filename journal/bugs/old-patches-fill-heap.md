# A sound backup of 0.1.0 could not be restored

**Found by** the third operator tester, a model. With 4,000,000 listings whose price and stock had been patched, `tessera restore` ended with `OutOfMemoryError`.

**Cause.** All of a segment's patches of log format 1 were translated into one array of overlays, several times their size, which was then copied. The launcher gave `restore` 256 MiB. Nodes do the same at each start until the formats rise.
A first look at this lead missed it, since patches of later formats are read in pieces.

**Fix.** They are translated and applied 256 KiB at a time. `restore` may grow to a node's default heap, since the untranslated patches, a few bytes each, are still one array, as in 0.1.0.

**Test.** `PatchesTest.manyPatchesOfLogFormatOneAreTranslatedInPieces` fails with the bound taken out.

**Cost.** Not measured.
