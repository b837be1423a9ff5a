# Raised marks hid words, and made new numbers

`raised-marks-hide-words`, found by a model. `waterproof` missed "waterproof¹" and `IP68<sup>2</sup>`, and `64` found "Wi-Fi 6⁴". NFKC lowers a raised character into its word, and `<sup>` ran on. The fix changes stored words, so it is analysis 4.

| option | verdict |
| --- | --- |
| Break the word at every mark | `m2` loses "m²", `wi-fi 4` finds "Wi-Fi 6⁴", and "16² GB" becomes `2gb`. |
| Decide for each mark whether it belongs | No rule tells "CO²" from "UV²", or an area of "50 m²" from a depth with a footnote. |
| Index several readings, as for umlauts | Chosen: the likely one, which a query also takes, one without marks, and one with them joined to letters. None joins two numbers. |

Only a stretch that has a mark is read again, and the further readings come out of the text's allowance.

**What failed.** HTML's superscripts were first written as a noncharacter before each plain letter. A property test showed that `6<sup>TM</sup> GB` lost `6gb`, since the ASCII letter ended the stretch. They are now full-width letters.
It also found that "S24+¹" gave `s241`, and `<sup>1,2</sup>` the number 1.2. Real text showed that `º` must stay a letter, or "90º¹" loses it with the footnote.

**Checks.** `RaisedMarksTest` puts 21 kinds of mark on 30,000 random texts: no word is lost, and no longer number appears. Outside the project, on 127,083 real titles, descriptions and categories:

- Analyses 1 to 3 give the very words of 0.3.0's jar, in the same order, also on 150,000 random texts with markup.
- 15 texts lose a word of analysis 3. The six that were read had footnotes such as "SP1³", which had given `sp13`.
- With a mark put after one word in six, only the text with "90º" lost a word, before that was mended.

**Limits.** Raised cents, as in "19⁹⁹", are dropped like a footnote. A power and a footnote that touch, as in "m²¹", are one mark.
