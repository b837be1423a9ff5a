# `words` left out stop words

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `{"words": "for parts"}` selected "All original parts". The phrase `6' cable` selected `6" cable`.

**Cause.** `words` was parsed as `q` is. Phrases took unit marks and emoji for punctuation.

**Fix.** `Analysis.parseEveryWord` keeps every word. A mark for inches or feet is a token that a listing must have if the phrase does, and that a phrase may leave out, since nobody can type it between quotes.

**Test.** `GuessesTest`, under `filter`, `exclude`, `$not`, `if` and `delete_where`.

**Cost.** `{"words": "case for ipad"}` no longer finds "iPad case".
