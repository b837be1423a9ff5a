# Words, rules, models and pages in 0.7.0

The tester was a model. It had about 25 minutes and three cores, and used the released programs of 0.7.0 and 0.6.0.

## Finds

| find | kind | in 0.6.0 | scripts |
| --- | --- | --- | --- |
| `write-takes-sign-of-other-number`: the words `20 €` delete "50 €, 20 Stück". `500 W` deletes "1 500 W" with a figure space. | loss | no | `sign_of_other_number.py`, `figure_space.py` |
| `write-drops-typed-brackets`: `Shirt <XL> Tom &amp; Jerry` deletes every size. | loss | yes | `typed_brackets_dropped.py` |
| `write-takes-code-for-plural`: `KT-100-BLK` deletes "KT-100-BLKS". | loss | yes | `code_taken_for_plural.py` |
| `reindex-counts-no-misfits`: a re-index to a vector counts 0 misfits when every value is one. | wrong | comes from the fix | `reindex_counts_no_misfits.py` |
| `stored-model-stays-wrong`: a dropout model from 0.6.0 keeps its wrong scores, and no document says so. | wrong | yes | `stored_model_stays_wrong.py` |
| `xgboost-infinity-refused`: XGBoost 3.4 with monotone constraints and missing values gets 400. | promise | yes | `xgboost_infinity.py` |
| `write-misses-quoted-number`: `iPhone 15` spares the same words between quotes. | promise | no | `quoted_number_spared.py` |

## What was run, and what held

- **Writes by words.** About 170 chosen pairs ran as dry runs, by `words` and `phrase` and under `$not`, on 0.7.0 and 0.6.0. One partition and two agreed on whether each was selected.
  In 1,280 random pairs on one partition, `matched` plus `spared` always equalled the search's count, and no listing was selected by both a filter and its `$not`. In 36 of them 0.7.0 selected what 0.6.0 did not. The ten that were read all had a lone `<b>`, and the typed text was in the title.
- **Pages.** 80 random searches mixed `spread`, `distinct`, pins, slots, windows and vectors, and were read to the end. Cursors and offsets agreed, and so did one partition and two. No hit was lost or repeated. Those without pins matched the tester's own model of the cap.
- **Models.** About 50 models for each of XGBoost 2.1.4 and 3.4.2, including 12 of LightGBM 4.7.0, scored 100 listings with missing values and ranks. They were within 2e-6 of the library on one partition and two, except as the finds and leads say.
- **Rules.** 79 pairs of a rule and a query were compared with 0.6.0, and 17 odd rules that it had stored were read by 0.7.0. Nine requests each ran under a restricted key and an admin's, on one partition.
- **A facet's `q`.** 797 beginnings of words were tried on 103 values. Every value that was missed was missed by `prefix` too.
- **Re-indexing.** Points, keywords and vectors came back unchanged after a wrong re-index, patches and a re-index back, on two partitions.

## The tests and the oracle

- `GuessesTest` is as strict as before. Only `YES` rows became `RESPELT`, and their assertions about searches are unchanged. One row follows the product against the manual: `"Apollo 13"`.
- `PhrasePropertiesTest` keeps an exact comparison, and the old rule as an upper bound. But `NaiveTypedWords` has the product's plural after a hyphen and takes one word at a time, so it cannot see the finds about codes and spaced signs.
- `WordsByFieldTest` follows the new manual, and asserts more than it did.
- The oracle calls the product's `TypedWords` and `Tokens.withSymbols`, so it checks how they are used and not what they decide. It called the product's analysis before, too. For rules it has given up its own reading of minus signs, which had the product's mistake.
- The oracle copies three details that the manual does not state. A list with positions tries "all positions plus twice its own" matches. A hit moves up from beyond `depth` only if it leads its group in the order of `sort`. Half as many groups as entries are rescored. None of these loosens a comparison.

## Leads

- `xgboost.train(..., xgb_model=stopped)` keeps the first run's `best_iteration` in the file. Tessera then drops every new tree without a word: the scores were off by up to 1.6 from `Booster.predict`. This follows the manual's letter. The answer could say how many trees count.
- A model trained with `missing=0` or `missing=-1` scores otherwise than `predict`, by up to 2.9. The manual does not mention that setting.
- A restricted key is given a suggestion whose rule has `boosts` on a hidden field. The search for it under `shopper` is then refused.
- A rule that `contains` `50` applies to `50%` and `$50`, which a reader of the manual may not expect.
- A facet's `q` does not find the keyword `P&amp;G` by its own text, as 0.6.0 did.
- A first dry run by a word in 100,000 texts of 60 words took 55 s, and 30 s on 0.6.0. A spread page at offset 168 took 171 ms against 14 ms. The cores were shared by three clusters, so these need a proper measurement.
- Not tried: words in an `if`, large model files, a rolling upgrade, `spared` while other writes pass a large one, and the values of a sidebar beside a vector.
