# Defining the page for less work

## The problem

A profile of `shop` showed that the 13% of searches which give up words take a third of the engine's time. Each also looks for the typos of all its words, though most are spelt right.
The neighbours of right words are junk: for `wine glass rack`, "class" and "grass" count as the word. So a rule that does less may also answer better.

## How rules were judged

Each ran alone, in the engine, with the preset's settings, after [the page was put in order of score](bugs/score-order.md).

- **WANDS:** nDCG@10 of 320 queries that Wayfair's annotators labelled, under the default schema and one designed for the data.
- **Mistyped:** the same under the default schema, with one random edit in one word of six letters or more in each query. Real queries have too few slips to show what a rule for typos loses.
- **Known products:** on Amazon-Google, how many of 1,113 and of 1,291 titles have their product among the first ten hits, and first.
- **Matches:** the mean total on WANDS, as a measure of the work.

No query was held out, and differences under about 0.003 may be chance. No page was empty under any rule with `most`.

## Which words get typos

| a word gets none if | WANDS | designed | mistyped | Amazon's titles | Google's titles |
| --- | --- | --- | --- | --- | --- |
| Ten listings match the whole query, as before | 0.7510 | 0.7524 | 0.7046 | 1,088 / 842 | 1,276 / 1,087 |
| **Or ten headlines have it** | 0.7607 | 0.7586 | 0.7106 | 1,088 / 842 | 1,276 / 1,087 |
| Or 30 headlines | 0.7607 | 0.7576 | 0.7109 | 1,088 / 842 | 1,276 / 1,087 |
| Or one headline | 0.7608 | 0.7600 | 0.7118 | 1,088 / 842 | 1,277 / 1,087 |
| Or ten listings, in any field | 0.7608 | 0.7616 | 0.7115 | 1,088 / 842 | 1,276 / 1,087 |
| Or one listing | 0.7617 | 0.7619 | 0.7124 | 1,088 / 842 | 1,277 / 1,087 |
| Or ten headlines, unless nothing matches exactly | 0.7600 | 0.7575 | 0.7080 | 1,088 / 842 | 1,276 / 1,087 |

The stricter rules score a little better, but these catalogues are small and well spelt. Where sellers write, one slip in a title, or ten in all the descriptions, would switch a word's typos off. That is a judgement, and was not measured.
The chosen rule has the same weakness at a greater size: once ten titles say "addidas", `addidas sneakers` gives up a word and no longer finds "Adidas sneakers" first. The last row avoids that, but keeps the typos of just the dearest searches.

**Only under `most`.** We meant to apply it wherever typos are allowed. But with `"match": "all"` a neighbour may be all that there is: empty pages on WANDS rose from 65 to 75, and nDCG@10 fell from 0.4636 to 0.4577.
Sparing common words only if something matches exactly emptied none, and still gave 0.4619. So without `most` only [a rule's own words](bugs/typos-despite-synonym.md) are spared.

**Partitions.** The count is one more question of the `Census` for each word, asked only if the query has under ten exact matches. A partition that guesses wrongly is asked again. How often that happens was not measured.
The benchmark's sampled check cannot know the answers, so it tries each choice of common words.

## Further rules

Each is on top of the chosen rule for typos.

| rule | WANDS | designed | mistyped | Amazon's titles | Google's titles | matches |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0.7607 | 0.7586 | 0.7106 | 1,088 / 842 | 1,276 / 1,087 | 1,036 |
| Typos are found only in headlines | 0.7622 | 0.7613 | 0.7099 | 1,088 / 842 | 1,277 / 1,088 | 1,071 |
| An exact match gets no `headline` for a typo or guess there | 0.7608 | 0.7582 | 0.7106 | 1,088 / 841 | 1,276 / 1,087 | 1,036 |
| With half the words given up, ten matches will do | 0.7610 | 0.7587 | 0.7116 | 1,083 / 839 | 1,188 / 1,032 | 861 |
| A window of 200, not 300 | 0.7602 | 0.7577 | 0.7116 | 1,088 / 842 | 1,275 / 1,087 | 854 |
| A window of 100 | 0.7630 | 0.7581 | 0.7166 | 1,088 / 842 | 1,263 / 1,079 | 508 |
| The same, only for up to five words | 0.7620 | 0.7582 | 0.7159 | 1,089 / 842 | 1,276 / 1,087 | 529 |
| Words are given up until 100 match, and up to 300 are scored | 0.7620 | 0.7602 | 0.7133 | 1,087 / 842 | 1,267 / 1,082 | 508 |
| The same, only for up to four words | 0.7616 | 0.7590 | 0.7134 | 1,088 / 842 | 1,276 / 1,087 | 595 |
| **The same, only for up to five words** | 0.7619 | 0.7602 | 0.7131 | 1,088 / 842 | 1,276 / 1,087 | 529 |
| The same, only for up to six words | 0.7620 | 0.7602 | 0.7133 | 1,088 / 842 | 1,274 / 1,086 | 526 |

A pasted title needs the deep search, since long descriptions have most of its words. A shopper's few words do not, and giving up one more of them multiplies the matches.
The chosen row halves them and lowers nothing. It was chosen on these same queries. The 100 are counted before filters, so a narrow filter has fewer near matches to choose from.

With both rules, real clusters give the preset 0.762 and 0.760, against 0.748 and 0.751 for 0.5.0. The gain in time was not measured.

Typos only in headlines would lose a misspelt material or colour that only descriptions have, and saves nothing while lists hold both kinds of field.
Letting a typo or guess cost a whole word of `words`, and not half, was tried without the rule for typos: WANDS rose by 0.001, but the mistyped queries fell from 0.7046 to 0.6903, and five fewer known products were first.
Joining and splitting only rare words was not tried, since [that lost hits before](bugs/joined-words-lose-hits.md).
