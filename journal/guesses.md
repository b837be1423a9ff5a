# One tokenizer, and what a guess may do

## The problem

The index is generous: it finds a listing by halves that stand apart, and by parts cut out of its words. On a page that costs a spare hit.
The same lists also decided minus signs, `exclude` and `delete_where`, where a spare hit is a loss. Phrases checked the text, but with a second tokenizer.
Seven bugs came of those two facts.

## Tokens

| option | outcome |
| --- | --- |
| Mend the second tokenizer case by case | Not tried. It differed on numbers, apostrophes, marks, scripts and signs, and its ASCII short cut was a third copy. |
| Store positions, or mark guessed words in the index | Not tried. Either needs a re-index, so old data would keep the bugs. |
| Match on the spans that highlights trace | Dropped on reading: a part points at its whole word, so "A4" has a `4` that is next to everything that A4 is. |
| Divide the pieces that the index is made from | Chosen. No stored word changes, and analyses 1 to 3 get the fixes. |

Sellers disagree on spaces beside digits, so within a phrase `5mm` is `5 mm`. At its ends that is not safe: `iphone 6` would delete an iPhone 6s.
So each seam between tokens says whether a word surely ends there, perhaps does, or does not.
A phrase still needs its words in the lists, which give the candidates.

## Three answers

Taking guesses out of a condition puts them into its negation: `$not` of `jacke` would delete every Damenlederjacke. So a listing has some words for certain, by a guess, or not at all.
The planner was not given a third value. Each condition on words is read knowing its `Effect`, which `$not` turns round, and that comes to the same.

| a listing for which it holds is | `words` takes a guess | a phrase takes a doubtful seam |
| --- | --- | --- |
| shown | yes | only the space of "1 1/2" |
| hidden, changed or deleted | no | no |
| spared by a write | yes | yes, and a part of a German compound, which the first version forgot |

`CertainWords` tells a part from a spelling without a second copy of the index's rules. A word that the listing is indexed by is a part if its letters are found only inside another word.
If they are not found at all, as `2.5` is not in "2.50", it is a spelling.

## Two releases, one answer

A snapshot whose formats are 0.4.0's is matched as 0.4.0 does it, bugs included. Its `Schema` carries that, because every request is read against a snapshot's schema, on the gatherer and in each partition.
The rise of the formats used to take no seq, which would have given one snapshot two meanings. It now takes one. Queued batches are read again then, as at a change of the schema.
What remains of the old matching is `PreviousTokens`, `TextPattern.ofPreviousRelease` and the callers of `Schema.matchesAsPreviousRelease`.

## Real text

One span of one to three words was copied from each of 115,553 texts: WANDS, Amazon-Google, ePQA, and Shopify's German and Japanese categories. Each was found, as a phrase and as certain `words`.
Each was also put to four nearby texts, beside the tests' `NaivePhrases`. Of 462,212 pairs, 59,037 matched and 219 differed.
Some 70 distinct phrases among those were read. They were rules that the naive matcher lacks, such as irregular plurals, joined halves and unit marks.

## What it costs

On the 320 labelled queries of WANDS, the shopper's preset has an nDCG@10 of 0.748, against 0.747 before. With a schema designed for that data it is 0.751 both times. No page is empty.

Checking a text that has the phrase took 12 µs on average over those texts. Only the stretches around a possible start are cut into tokens.
A minus sign, a phrase of one word, and `words` in `exclude` or a write now read stored text, where the lists used to suffice. Verdicts are cached as before.
While a cluster is mixed, phrases have no short cut. A title with an apostrophe or a decimal takes the slow way into the cache of headlines.
