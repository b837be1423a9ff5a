# "Summer dress -NEW-" ruled out its own listing

**Found by** a model, working as a tester from other people's reports.

**Cause.** `QueryOperators` looked only at what comes before a word.

**Fix.** A hyphen is text if some word ends in a dash before another starts with a hyphen, within 200 characters. That covers "-Brand New-", "-Black-," and "-NEW–".
A lone dash closes nothing, since `dress -red -` is what a shopper has typed on the way to a second minus sign.

**The price.** `sofa -leather mid-`, on the way to "mid-century", wants leather for one keystroke. Closing only a single word would avoid that, but sellers put whole phrases between hyphens.
"-NEW-Summer dress" cannot be told from `-t-shirt`, and is left to [the rule for whole titles](minus-in-finnish-title.md).

**Tests.** `PastedTitlesTest`, all of which failed before. The oracle reads the rule by a pattern of its own.

## A later hyphen

A model, working as a tester, found that the price is not only a keystroke: `sofa -leather 3- seater` put leather first. Several words are now closed only if the first does not begin with a small letter, as sellers' "-Brand New-" does not.
A whole title in small letters is spared by the rule for titles. A case of `PastedTitlesTest` failed before.
