# Six leads on text

**Found by** the tester of clients, a model, who tried what earlier testers had left.

| how it showed | cause | fix |
| --- | --- | --- |
| Lao, Khmer and Burmese marks were dropped | As in [thai-marks](thai-marks.md) | The same |
| With marks kept, `កា` still found `កាំ`, and `ปู` `ปู่` | A mark was a character of its own, and a query is found inside any longer run | A letter and its marks are one character. With `prefix` the last pair is a start, since its marks may be yet to come |
| `5mm` found "lead-.5mm" | A bare point was known only after a space or a bracket | Also after a hyphen, a comma, a sign or the x of a size |
| `s24+` found "S24 case, plus screen protector" | The plus was a word of its own | It is bound to the last digits or letters before it (`24+`), so "S 24 Plus" is still found |
| Words in `<div hidden>` were found | As in [html-hides-text](html-hides-text.md) | Hidden elements are skipped |
| So were those in a tag that is cut off | The same | The standard drops such a tag |
| `10 000 100%` missed "10000 100%" | All three groups were joined | Each length is a reading |

The last holds under analysis 2. The others change stored words, and are part of analysis 3.

**Tests.** Rows of `spellings.txt` and `spellings-3.txt`.

**Cost.** A synonym rule for "s24 plus" does not apply to `s24+`. While a Thai letter still lacks its marks, `prefix` may miss a listing that has the run's words apart. Speed was not measured.

**No bug.** `机` finds `機`. In Japanese they differ, but in Chinese one is the simplified form of the other, which the manual promises to find.
