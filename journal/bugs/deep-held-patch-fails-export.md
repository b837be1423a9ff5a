# A held patch that was nested to the limit failed the export

**Found by** a model working as a tester.

**How it showed.** `tessera export` ended with "nesting depth (101) exceeds the maximum allowed", in every format.

**Cause.** The command read its own rows with the limit of a write. A held value lies one level deeper in its row than in its patch, and two in a file that is an array.

**Fix.** Files and rows may nest two levels more. The line that a row comes to is still checked against the cluster's limit, and has held values beside the id, as deep as in their patch.

**Tests.** `ExportsTest.aHeldValueMayNestAsDeepAsItsPatchAndNoDeeper` failed without it, and so did `MisfitsIT`, whose round trip now has such a value. On real nodes, with one partition and with two, NDJSON, JSON, CSV, TSV and gzip gave the same listings and versions back.

**Cost.** A table's cell with JSON of 101 or 102 levels is rejected, where it was taken for text.
