# An import erased fields when the row above had a bad value

**Found by** a tester of the clients, a model.

**How it showed.** A row with no title followed one with the price `on request`. It replaced its listing, which lost its title and description.

**Cause.** The check for erased fields passes over a row that seems to continue another, since that will be rejected. It compared cells as text. The last reading compared them after they had got their types,
which a bad or skipped row's cells had not. So the two disagreed, and the row was written unchecked.

**Fix.** Both judge from the values as they were given.

**Test.** `MisreadingsTest.aRowThatTheCheckPassedOverIsNotWritten`, for a bad row and for `--from-line`. Both failed before, and the tester's script holds.

**Cost.** A default import copies each row once. Speed was not measured.
