# The last release's `import` deleted a listing that nobody had deleted

**Found by** the tester of the operator's tools, a model. A patch overtook its put, the catalogue was exported, the put arrived, and the `import` of `7a438ea` read the export back. The listing was gone.

**Cause.** [Early patches](early-patch-dropped.md) were exported as an absent listing with no `whole`. To that release's client such a line is a delete without a version. The stored row did not tell the two apart either.

**Fix.** A row that begins with an early patch stores -2 as its `whole`, until a put or a delete comes. Both earlier releases read any negative one as no version.
In the stream such a row stands on a cursor's line, which the earlier client takes for a cursor. So every absent listing that it sees was really deleted.
In a file the versions have `"early": true`. The earlier `import` lists that row as rejected, and imports the others. This release restores it as its patches, also where the listing exists.

**Rejected.** The first answer was a changelog row alone. A member in the stream's `versions` would fail the earlier client's every export that meets an early patch, and earlier nodes would refuse a request member.
No `whole` makes the earlier steps harmless: 0 ends in a delete without a version, and 1 deletes a listing that has none and blocks a put of version 1.
Hiding every line with no `whole` would have taken from the earlier client the deletes that it carries today.

**Test.** `MovingIT.earlyPatchesAreNoDeleteInTheStreamOrInAFile` failed before. With the real `7a438ea`, each release's NDJSON, JSON, CSV and TSV export went to each release's `import`, and the listing stayed in all 16.

**Cost.** An export by the earlier client lacks the early patches, as one from its own release does. A node that still runs an earlier release exports them in its own form, until it is upgraded.
The earlier client still restores a real delete of version 0 or none [without a guard](restore-deletes-newer.md), as on its own release.
