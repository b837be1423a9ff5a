# A footnote's number became part of a code

**Found by** `RaisedMarksTest`, just after codes in groups were indexed as one word. It was never released.

"防水¹ 16 1,299" was indexed by `1161299`. One reading of a text with marks has the footnote as a word of its own, and every run of groups counted. Codes now come only from the reading without marks.
