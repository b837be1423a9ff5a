# Synonyms lost all that the query's side knows

`synonyms-lose-spellings`, `synonyms-in-unspaced-text` and `cursor-loses-typo-synonym`. **Found by** testers, all models.

**How it showed.** Under handy/mobiltelefon, `handy` missed "Mobiltelefone" and `mobiltelefone` missed "Handy". `スマホケース` missed "携帯ケース" under スマホ/携帯, and a word of ten kana was refused.
After any change of the rules, a later page that first needed typos had no synonyms for them.

**Cause.** Stems, umlauts, units and compounds are alternatives of a parsed query. Both sides of a rule were bare lists of words, and each pair of unspaced characters was taken for a word.

## The side that is found

| option | outcome |
| --- | --- |
| List every combination of spellings in the table | Eight words with three stems each give 65,536. The table has [filled the heap](synonyms-fill-heap.md) before. Not built. |
| **Keep the rule's text, and parse it as a query when it applies** | Ships (`SynonymForms`). Any later rule of analysis holds for synonyms by itself. A union may now hold an intersection of unions. |

## The side that is typed

| option | outcome |
| --- | --- |
| One canonical key for a phrase | There is none: a word may have several stems, and `kopfhörer` equals two spellings that differ from each other. Not built. |
| **A graph of spellings on both sides, and a common path** | Ships (`Lattice`, `LatticeIndex`). Its size is linear in the rules. |
| The same graph for words run together too | A phrase of eight words would need up to 56 more edges. So `Phrase` keeps that job. Not built. |

In unspaced text the graph's units are characters, so spaces make no difference, and a rule of one character applies inside a run. A synonym also stands for the pair across each of its ends.
If that leaves a single character, the listing needs it, or `手机壳` would find any "电话".

## A rule takes nothing away

Synonyms counted towards the ten matches that rule out typos, and made a word known. Now they do neither. The price: in a shop with only couches, `sofa` with `typos` ends with "soft", as it does without the rule.

At first they still counted for `most`. So with twelve grey couches, settee/couch took "Red settee" from `grey settee`. The property failed in all six languages once it was tried with `most`.

| option | outcome |
| --- | --- |
| Count with synonyms | The fewest poor matches, but a rule takes hits away. Removed. |
| **Give up as many words as the same search does with no rules** | Ships. `grey sofa` still matches all that is grey, as it did before the rule, and a sort by value mixes those in. A search with `most` and a synonym also counts its matches without the synonym. That was not timed. |

The first try asked whether the query had synonyms before its typos were looked at, so a rule that applied only despite a typo still counted. The property and 8 of the differential test's 40 seeds caught that.

A synonym's word gets typos if fewer than ten listings have that word. With no such test `sofa` would find "touch". Counting all the query's matches would let a second rule take hits away.

## Later pages

A cursor now keeps the synonyms for typos before any page needs them. Taking the new rules at that point was cheaper, but the manual promises the old. If they do not fit, only a page that needs them is refused.
Every full page with `typos` now looks for near words of the rules, so a Levenshtein automaton for each word gave way to a scan of masks of letters (`RuleWords`). Neither was timed.

**Tests.** `NoHitIsLostTest` has the testers' cases and the properties. The oracle matches spellings by its own search (`Spelling`). `CursorsTest` has the later page.

**Left.** A rule does not apply to a part of a split word: under turnschuh/sneaker, `damensneaker` misses "Damen Turnschuhe".
A phrase that ends in a stop word applies only as written, or with one typo. Both characters of a run of two cannot be replaced at once. With no dictionary, a rule applies inside longer unspaced words too.

## What 9,600 simulator seeds found

Three seeds set the engine against the oracle. `SynonymsWithTyposTest` keeps both kinds.

- **1514 and 6134: the engine was wrong.** A listing that has a word exactly gets no marks on the word's guessed parts, so that
  `carpet` does not mark a stray "car". The loose forms of synonyms sit among the guesses, so those of several words lost their marks
  too, although the manual promises them. `WordForms` now remembers which phrases are a synonym's. Marking by offsets was wrongly suspected.
- **4006: the oracle was wrong.** It took a word that is spelt right for a typo of itself. So it corrected `kettles s` to `kettle s`,
  ran that together, and let a rule for `kettle` stand for the `s` too. The scores were only where it showed.

Both still read a typed `kettle s` as `kettles` when they look for a rule. That only adds matches, and was left.
