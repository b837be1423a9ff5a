# The advice for a time that is a bare number led to 1970

**Found by** the shop tester, a model. For a spreadsheet's `46380`, or `20260131`, the import advised `--dates seconds`.

**Cause.** Every bare number got that advice, and for all columns at once.

**Fix.** A unit is advised only if it puts all the column's numbers, zeros apart, from 1973 to 2286, and none of them spells a date. The advice names the field and the time that would be stored. Otherwise it asks for a date.
MongoDB's `$date` always counts milliseconds, and is now read so whatever `--dates` says; the clients tester had seen 1969 stored as 1967.

**Options.** Taking the likely unit unasked would be a guess. Rejecting unlikely counts in spite of `--dates` would leave no way to import real times near 1970.

**Test.** `CountedTimesTest`. All twelve cases failed before.

**Cost.** A column of counts with one before 1973 gets no hint of `--dates`.
