# A write took texts that can be read two ways

**Found by** [a model, working as a tester](../testing-the-word-fixes.md). `2.50` deleted "SPH-2.50" and "Lens_-2.50", and `table` a lone `&lt;table&gt;`.
`$not` of `-2.50` deleted "-02.50", and `$not` of `xl` deleted `Shirt <XL> Tom &amp; Jerry`.

**Cause.** Each text has two readings. The index must choose one, and a write trusted that choice. No stored word changes with the fixes, so they hold under every analysis.

## A hyphen that may be a minus

Every mark that was not surely a sign counted as surely none. A hyphen that touches a number is now in doubt, unless it joins two numbers, as in "10-20" and "5V-12V".

| option | outcome |
| --- | --- |
| Doubt it only before a decimal | Dropped on reading. "SPH-2" and "bis-10°C" would stay. |
| Always doubt it | Dropped on reading. `x 1234` would no longer select "X-1234". |
| Doubt it, but not before a bare whole number whose word the phrase names too | Chosen. |

The doubt goes both ways, so `sph-2.50` spares "SPH 2.50". The price is that `19` spares "COVID-19" and `usb 3.0` spares "USB-3.0", and an `exclude` by them hides neither.
Folding makes "--" of "〜-", so "Socks--2 pack" is in doubt as well. Its row in `GuessesTest` said that it is selected, and was changed.
A dash with a space after it, as in "Socks - 2 pack", is still no sign.

## A tag that is too little to make a text HTML

Taking a lone `<table>` for HTML would change stored words, and lose the size of "Shirt <Small>". So the words stay, and a write needs them also with every tag of a known HTML name left out.
That is done on the text as it is shown, and so covers plain tags, escaped ones and those within real HTML alike. One capital, as in `<S>`, is a size.

## Words that the index lacks

`$not` asks who may have the words, and no list leads to a padded number or to an unknown tag. Older analyses already had a second condition with no list for [misread HTML](escaped-html.md). Now all have it.
It also tries the text with unknown tags as words, and both sides without leading zeros. So a write with `$not` of words reads the stored text of each listing that it would change, and analyses those that have a second reading. That cost was not measured.
The condition counts as one against a batch's limits and not as a hundred, so that they take what they took.

The oracle shares these readings with the product, as it does all cutting of text. So the rows by example are what checks them.

**Tests.** 24 rows of `GuessesTest` failed before, and so did `EscapedHtmlTest.aWriteSparesWhatMayBeReadEitherWay` under each of the six analyses.
