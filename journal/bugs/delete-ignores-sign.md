# A delete by `-2.50` took "+2.50" too

**Found by** a model, working as a tester from other people's reports. `-10°C` likewise deleted a "+10°C" sleeping bag, by `phrase` and by `words`.

**Cause.** The index has no signs, which is right for a search. But the tokens that decide a write had none either, so the two numbers were certainly the same.

**Options.**

| option | outcome |
| --- | --- |
| Store signed words | Not tried. It needs a re-index, so old data would keep the bug. |
| Make the sign a token, as the end of C++ is | Dropped on reading. "Socks - 2 pack" and "10-20" would have it too, and `2.50` would still lie within "-2.50". |
| Give each number's token a `NumberSign` | Chosen. No stored word changes, and every analysis has the fix. |

A mark is surely a sign if it touches the number and opens something: it follows a space, a bracket, a slash, a colon, dots or an unspaced script. Any other may be a hyphen or a range.

| asked for | selects | shown by a phrase, but not selected | only a guess |
| --- | --- | --- | --- |
| `-2` | "-2" | "10-2", "- 2" | "2", "+2", "±2" |
| `+2` | "+2" | "2", "3+2" | "-2", "±2" |
| `2` | "2", "+2", "10-2", "- 2" | "-2", "±2" | |
| `sph-2` | "SPH 2", "SPH -2" | | "SPH+2" |

[A later fix](writes-by-doubtful-words.md) doubts the hyphen of "SPH-2" too.

`words` also takes other spellings, such as `-2.5` for "-2,50", and those come from the index's words, which have no place. So every number of the text with that plain spelling must agree in sign.
`-5 volt` therefore spares "-5V and +5V". That is the safe side, and `-5v` selects it.

**A wrong guess.** Folding was expected to make a hyphen of every minus sign. It does for −, – and －, but it drops ˗ as an accent, `RaisedMarks` drops ⁻ as a footnote, and ➖ is an emoji. Rows for those failed after the first fix.

**Left as it was.** A sign after a number, as in "2.50-", and the word "minus" are not read. `q` still finds both signs.

**Tests.** Rows of `GuessesTest`, of which 34 failed before. Each goes through a delete, an `if`, `$not`, `filter` and `exclude`, beside the oracle and three partitions.
