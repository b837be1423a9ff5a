# Coffee for the office found dog food

**Found by** [a model, working as a tester](../testing-the-word-fixes.md). With a German field beside one of no language, `kaffee für büro` under `most` showed every listing with "für".

**Cause.** Since [a language keeps to its fields](empty-german-field.md), such a stop word counts as a word, and `most` gives up all words but any one.

| option | outcome |
| --- | --- |
| Give up one word fewer for each stop word | Dropped on reading. A listing with only "Büro" would be lost. |
| Drop a lone stop word if the listing has it in a field of that language | Dropped on reading. A German "die" would take away the same listing's English one. |
| Read the stored text to see which field has it | Dropped on reading. A count would read every listing with "für". |
| A match needs a word that is a stop word in no language | Chosen. It does not ask which languages the schema has, so no field's language changes another's answers. |

Those words were already given up first, in every schema. The last word of a query is never one of them.
Only the levels at which a listing could lack all other words get a further clause, the union of those words' lists. Other queries are planned as before.

**The price.** In an English shop, `van rack` no longer falls back to "Van mat". If no listing has "rack" in any way, its page is empty.
None of WANDS's queries has such a word before its last, so their pages cannot change.

**Tests.** Both cases of `FieldLanguagesTest.stopWordsAloneAreNoMatch` failed before. The oracle has the rule, and checks it on 10,000 listings too, and `known-issues/run stop-word-matches-alone` shows it on the real programs.
