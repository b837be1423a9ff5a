# Accents and Unicode form changed a word's stem

**Found by** the tester who played a new user, a model.

**How it showed.** With a language, `botões` found "Botão" and `botoes` did not. So too for decomposed text, soft hyphens and "Art:Schuhe".

**Cause.** Stems were made from the text as written, by Lucene's tokenizer, and folded afterwards.

**Fix.** `Stems` stems the folded pieces, so a stem is a function of the folded word. Some stemmers know an ending only with its accents, so a word is also stemmed with those put back, from a short table for each language.
It changes stored words, so it is part of analysis 3. A cluster with analysis 2 has the bug until it is re-indexed. Its queries try these stems too, which mends a query without accents.

**Tests.** `EqualSpellingsTest.neitherCaseNorFormNorAccentsChangeAStem` for all 14 languages, and rows of `spellings-3.txt`.

**Cost.** A word may have two to four stems. A rare ending may lose a match that the accented spelling had. Among the names of units and currencies in ICU, analysis 2 gives 5,827 pairs a common stem, in 13 languages.
The first table lost 15 of them, such as `байт` and `байта`, and three endings were added, which left 3 lost. Speed was not measured.
