# Phrases missed katakana that touches a Latin letter

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** Neither `ソニー` nor `WH-1000XM5` was a phrase of "ソニーWH-1000XM5", so `$not` deleted it. Its score fell too.

**Cause.** The tokenizer of phrases and scores went by a character's script, and that of ー is Common. The index goes by script extensions.

**Fix.** Both now take the index's pieces.

**Test.** `GuessesTest` has the case under `filter`, `exclude`, `$not`, `if`, `delete_where`, quotes and a minus sign. `TokensTest` has the tokens that are scored.

**Cost.** See [guesses](../guesses.md).
