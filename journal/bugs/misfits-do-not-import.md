# An export with misfits did not import as the same listings

**Found by** a tester of the clients, a model.

**How it showed.** `"300"` in a field that had later become an integer was imported as `300`, and the row with `"heavy"` was rejected.

**Cause.** The store could hold such a value, but no write could give it, and the file did not say that it was meant.

**Fix.** A `put` or `patch` may name fields in `misfits`. Their values are checked as members outside the schema are, and then fitted by `Member.under`, which is what adding the field does. So no format changes.
An export marks each misfit, also among the values that are held for an absent listing, and an import passes marked values on unread. Any other value that does not fit is refused as before.

A table has the mark in the cell, since its header is written before any misfit is known. JSON has it beside the value, so that other readers find the value where it was.

**Tests.** `MisfitsIT` takes twelve values through three types and three formats: plain, versioned and held. `OperationsTest` shows that a named misfit has the bytes of an older value, and that the name excuses nothing else.
The known issue's script failed before and passes now.

**Cost.** An export parses each listing once more, which was not measured. A primary of an earlier release refuses a marked row, and `import` lists it. A marked value that is edited in JSON is stored as it is written, and a note names its field.
