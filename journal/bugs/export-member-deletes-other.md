# One listing deleted another when an export was imported

**Found by** the second clients tester, a model. A listing with its own members `tessera:deleted` and `tessera:versions` was exported as it was, and the import took it for a delete of the listing that it named.

**Cause.** A file's own members and a listing's shared their names.

**Fix.** An export doubles the prefix of a listing's member that starts with `tessera:`, and an import takes one off. That also covers listings which are already stored. Files that earlier releases wrote stay ambiguous.

**Test.** `FilesIT.anExportOfOddMembersImportsAsTheSameListings`.

**Cost.** One search for the prefix in each line. Not measured.
