# `words` read no HTML, and took a guess at a number

**Found by** a model that tested the clients.

**How it showed.** `delete_where` by `$not` of the `words` of a stored title, `Black &amp; Decker kettle`, deleted that listing. With `&nbsp;` it passed the guard on empty texts, and deleted all. And `words: "1.5"` deleted "kettle 1.500 W".

**Causes.** A listing and a phrase were read as HTML, and `words` was not, so `amp` was a word. "1.500" is indexed as 1500 and as 1.5, and a write took any indexed spelling for certain.

**Fix.** `words` is read as a listing's text is. For a certain match, a number such as 1.500 has only the reading that the manual gives it, 1500. The other still shows or spares a listing.
`q` reads no HTML, as before. It selects nothing in a write, and a shopper does not type entities.

**Tests.** Ten rows of `GuessesTest.wordsTakeAGuessOnlyToShowOrSpare`, of which seven failed before.

**Cost.** `words: "1.25"` no longer deletes "1.250 kg". `1500` still does delete "1.500 kg", since the manual calls those one spelling.
