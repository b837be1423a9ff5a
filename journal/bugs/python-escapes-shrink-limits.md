# Python's escapes tripled the size of Russian text

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** A listing of 390 kB got 413.

**Cause.** `json.dumps` writes `\uXXXX` by default.

**Fix.** It sends UTF-8, and escapes only half a surrogate pair.

**Test.** `ClientWritesIT.textIsSentAsUtf8AndHalfAPairAsItsEscape` failed for Python.

**Cost.** None.
