# A Thai phrase ignored its tone marks

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** The phrase for rice deleted a white shirt.

**Cause.** Phrases were folded by the rules of analysis 2.

**Fix.** Tokens are never stored, so they get the newest folding under every analysis.

**Test.** `GuessesTest` has the case under `filter`, `exclude`, `$not`, `if`, `delete_where`, quotes and a minus sign. It runs it under analyses 1 to 3 too.

**Cost.** See [guesses](../guesses.md).
