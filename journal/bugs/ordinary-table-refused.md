# Ordinary tables were refused as joined, or as having no id

**Found by** a model tester of recent fixes. Flags that hold their own column's name, columns named `1` to `5`, and `Exported,2027-01-06` above a narrow header each refused a whole file.

**Cause.** The [rules for headers](import-misreads.md) counted any column's name in any cell, and took any line as wide as the header for a rival.

**Fix.** A number is no name, and a name outside the schema does not count in its own column. A line with a number or a date is no rival. The tester also saw `ID,Name,Maker` pass as a row, so the id's name counts in any case.

**What is left.** If one row lacks the separator that all the others end with, those others are rejected, each with its line.

**Test.** `AmbiguitiesTest.aTableThatOnlyResemblesThoseIsRead`.

**Cost.** None.
