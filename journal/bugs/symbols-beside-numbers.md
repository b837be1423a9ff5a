# A delete by `>5kg` took "<5kg", and one by `$50` took "€50"

**Found by** a model, working as a tester of [the fix for signs](delete-ignores-sign.md). `70%` likewise deleted "70 g", and `AB-` "AB+". All were so in 0.5.0 too.
Two kinds of minus were still not read, so `2.50` deleted "•-2.50" and `1/2` deleted "-½".

**Cause.** The fix gave a number its sign and nothing else, though the index drops every symbol. It also listed the marks that may open a sign, and folding puts a space into "-½".

**Fix.** A token has `Signs`: its sign, a comparison or currency before it, and a `%`, `°`, currency or grade's minus after it.

| the text has | a write selects it | a phrase shows it |
| --- | --- | --- |
| Each symbol that was asked for, a currency on either side | yes | yes |
| Fewer, as "50 pack" for `$50` | no | yes |
| Another, as "€50" | no | no |

A symbol that was not asked for changes nothing, so `50` selects "$50". Any mark now opens a sign, but for those that may end the start of a range, as in "10°-20°". No stored word changes.

**Options.** Sparing only a rival symbol would have kept `45°` selecting "45 degree". But `$50` would still delete "50 pack", and a write that selects too little loses nothing.

**Wrong guesses.** A plus after a word needed no rule, since it is a word already. And "Lens_-2.50" cannot be read, because folding makes a hyphen of an underscore.

**Left as it was.** `2.50` selects "SPH-2.50", which has the form of a code, and `20℃` selects "ー20℃", whose dash is a Japanese letter. `A` selects "A-".

**Tests.** Rows of `GuessesTest`, seen to fail, beside the oracle and three partitions.
