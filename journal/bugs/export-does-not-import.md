# Untouched exports did not import as the same listings

**Found by** the clients tester, a model. A member `Price` outside the schema had the CSV refused, and from NDJSON became the indexed `price`. A versioned `1e-05` was called edited.
From CSV, numbers, booleans and objects outside the schema came back as text.

**Cause.** An import could not be sure that a file was an export, so it applied to it the leniency meant for other people's files. Tables also respelt numbers.

**Fix.** An export says that it is one. A table's header quotes every name but `id`, which no other writer does and no reader notices. In such a table names are exact, and unguarded JSON stands for itself. NDJSON has no header, so just
the lines that would be misread get `"tessera:verbatim": true`. Numbers keep their digits.

The same mistake elsewhere: a listing with its own members `tessera:deleted` and `tessera:versions` imported as a delete of another listing. Such names are escaped. A listing whose values equal the header was dropped, and one that holds only an object was taken for a wrapper.

Matching JSON's names exactly was rejected, since other people's `Price` is the price. An option would have left the default wrong.

**What is left.** A value that does not fit its field cannot be written as it is, so it is converted or rejected. Earlier releases' JSON exports have no marks.

**Test.** `FilesIT.anExportOfOddMembersImportsAsTheSameListings`, in four formats. `CellsTest` builds its header as an export's.

**Cost.** The export parses each line once more. Not measured.
