# Rules read a search's words in their own way

**Found by** three models, working as testers and as a reviewer of 0.6.0.

**How it showed.**

| name | what happened |
| --- | --- |
| `rule-drops-symbols` | A rule for `galaxy s24+` hid every S24, and one for `c++` was set off by `vitamin c`. |
| `rule-misreads-minus` | `sofa -“faux leather”` set off the rule for that phrase. `Gartentisch und -stühle` missed the rule for "stühle". |
| `rule-of-one-long-word` | The Thai word for an air conditioner was refused as over ten words. |

**Cause.** Rules rewrite a search's JSON before it is parsed, so `Rules` had its own pattern for minus signs. It took its words from `Tokens.of`, which drops symbols since it serves scores, and which gives each unspaced character as a word.

**Fix.** `StoredSearches.spellOut` now lies beside the parser, and asks `Query` for the text that its operators leave. `Tokens.withSymbols` keeps the signs that phrases already read.
`Rules.RULED_OUT` and `Ranking.isScored` are gone. A rule's text may have 100 words, and phrases are looked up only from words that start one.

| option | verdict |
| --- | --- |
| Parse to a typed request, and merge presets and rules there | Not done. A key's check, the partitions and the warmer all take the rewritten JSON. `ListLimits.allow` and `KeyRestriction` therefore still read JSON, though neither reads words. |
| Take the words of `ParsedQuery` | Dropped on reading. A rule for "iphone 13" would lose `iphone13`, which is an alternative there and no word. |
| Try each rule's `PhraseMatcher` | Dropped on reading. Nothing indexes those, and there may be 1,000. |

**A choice.** The plus of `s24+` is part of its word, so a rule that contains "galaxy s24" is not set off by `galaxy s24+`. Its filter would hide what was asked for. The inch mark and the per cent sign stand beside their number, so "tv 65" is still set off by `tv 65"`.

**Also mended.** Only a query's first 1,000 characters are read, and a word that was cut there could set off the rule for its start.

**Test.** `RulesTest`. The oracle had a copy of the faulty pattern, which is why random requests passed. It now uses its own reader of operators, as for the search.

**Cost.** With rules stored, a `q` with a hyphen or a quote has its operators read twice. See [reading on](../reading-on.md#costs) for the times.
