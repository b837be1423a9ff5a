# Six leads on text

Partly fixed. A query's mark counts in all four scripts. But `កា` still finds `កាំ`, and `ကာ` `ကား`, whose mark comes last: a query is found inside any longer run of these scripts, as `京都` is in `東京都`.
The script shows those two cases still.

**Found by** the tester of clients, a model, who tried what earlier testers had left.

| how it showed | cause | fix |
| --- | --- | --- |
| Lao, Khmer and Burmese marks were dropped | As in [thai-marks](bug-thai-marks.md) | The same |
| `5mm` found "lead-.5mm" | A bare point was known only after a space or a bracket | Also after a hyphen, a comma, a sign or the x of a size |
| `s24+` found "S24 case, plus screen protector" | The plus was a word of its own | It is bound to the last digits or letters before it (`24+`), so "S 24 Plus" is still found |
| Words in `<div hidden>` were found | As in [html-hides-text](bug-html-hides-text.md) | Hidden elements are skipped |
| So were those in a tag that is cut off | The same | The standard drops such a tag |
| `10 000 100%` missed "10000 100%" | All three groups were joined | Each length is a reading |

The last holds under analysis 2. The others change stored words, and are part of analysis 3.

**Tests.** Rows of `spellings.txt` and `spellings-3.txt`.

**Cost.** A synonym rule for "s24 plus" does not apply to `s24+`. Speed was not measured.
