# `words` read no HTML, and took a guess at a number

**Found by** a model that tested the clients.

**How it showed.** `delete_where` by `$not` of the `words` of a stored title, `Black &amp; Decker kettle`, deleted that listing. With `&nbsp;` it passed the guard on empty texts, and deleted all. And `words: "1.5"` deleted "kettle 1.500 W".

**Causes.** A listing and a phrase were read as HTML, and `words` was not, so `amp` was a word. "1.500" is indexed as 1500 and as 1.5, and a write took any indexed spelling for certain.

**Fix.** `words` is read as a listing's text is. A match of 1.5 by another spelling is in doubt if either folded text has 1.500. It still shows or spares a listing.
The first fix rewrote 1.500 to 1500 in the stored text. A tester of the fix passed it with "ca.1.500", HTML and full-width digits, and "1.500W" no longer matched `1500`.
`q` reads no HTML, as before. It selects nothing in a write, and a shopper does not type entities.

**Tests.** Sixteen rows of `GuessesTest.wordsTakeAGuessOnlyToShowOrSpare`. Seven of the first ten failed before. The others are from the second tester's script, which failed.

**Cost.** `words: "1.25"` no longer deletes "1.250 kg". `1500` still does delete "1.500 kg", since the manual calls those one spelling.
