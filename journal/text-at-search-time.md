# Text at search time

## The problem

A third of a `bazaar` page was work on text, and none of it depended on the snapshot: stemming the query and its guesses, looking up and parsing synonyms, analysing each hit's title for its highlight, and cutting each candidate into tokens for a phrase.
The profile was flat below those heads. Each piece of code runs once in a search, from cold caches, so a tighter loop gains little and only doing less does.

## How it was measured

With [`InStep`](../experiments/in-step/InStep.java) on the stores of 4M listings, as in [the executor's entry](page-executor.md). The machine had a load of 20 to 100 on 32 cores, so **trust the ratios**. Each is one run.
No run had over 20,000 searches before it was timed, so the memos below were colder than a replica's. No answer differed in any run.

@TABLE@

## Words are remembered, and queries are not

`WordMemo` keeps what the rules made of a short text: a word's stems, its neighbours among the rules' words, whether its splits have synonyms, a synonym's parsed phrase, and the places of a stretch's words.
A text is kept only when it comes a second time, so codes and typos push nothing out. The five tables have 86,000 slots between them, and some 15 MB when full, by arithmetic.
These gains need repeated *words*, and no repeated query.

| option | verdict |
| --- | --- |
| Parse every synonym when the rules are read | No. A parsed phrase takes about a kilobyte, so a megabyte of rules would take 100 MB. |
| Remember whole queries, with their synonyms | Not built. By the profile and `bazaar`'s repeats, 4,096 of them would save about 1% of a page, for 10 MB that the collector keeps copying. |
| Stems as full members of the `Vocabulary` | No. They would double it. Four bits in its Bloom filter rule out nearly all guessed stems, each of which was looked up in every segment. |

## Highlights

The analyser already cut a text into *stretches* that the rules may take alone. `StretchTracer` traces each by itself, through the memo.
That alone would have left nearly half of the cost, since a code or a measure drags its neighbours into a stretch that never recurs: "Black, 7.5) DWC2401".
But the rules only join, cut and respell. So a stretch that lacks the first three letters or digits of every sought word is skipped (`SoughtWords`).

- A page's budget of work must be the same on every node, and the sought typos are not. So the first 300,000 chars of a page, shared among its hits, are charged by their length alone. The rest is traced whole and counted, as before.
- A text with raised marks, one with a stretch of over 256 chars, and any under analysis 1 or 2 are traced whole.
- **One answer can change:** a text whose spellings used up the index's allowance may now have a spelling marked that the index left out. We saw none.

## Phrases and words by field

The design was to answer from the headline tokens. They lack the seams, so they cannot tell "Army Green" from "army&green", and [an earlier count](unreleased/phrase-and-field-lists.md) found that only 8% of the candidates have the phrase there.
The cost is in the listings that lack it. `PhraseOutline` rules those out by comparing letters in the text as it is, and accepts the plainly written ones. Only the rest are cut into tokens.

- The first outline took each word's start and allowed a few letters more. "for the" then passed on "for all the", so it now compares whole spellings.
- After that, three fifths of the time was regular expressions that ran over any text with one character outside ASCII. Each now has a guard, which indexing shares.
- A filter's `words` indexed each candidate again. It now asks the `StretchTracer`, and indexes only if the word was found in a spelling that the allowance could have dropped.

The oracle shares `PhraseMatcher` and the analysis. So `PhraseOutlineTest` and `StretchTracerTest` compare each short cut with the full rules, on random awkward texts. They also ran with 300,000 and 40,000 of those.

@SURVEY@

## What is left

- A phrase of common words still reads every candidate, so it grows with the catalogue. Only lists of pairs, or a filter of each listing's pairs in the segment, would end that.
- Guesses are made and sifted anew for each search and each synonym.
- Each full page works out the synonyms that its cursor might need for typos, though hardly any cursor does. Leaving them out would refuse a few more cursors after a change of the rules.

## Wrong guesses

- I expected the memos to halve the time of synonyms and guesses. They took a third off, since a join of two words seldom recurs, and building each search's small lists costs as much as the rules did.
- I expected phrases to be slow in the tokenizer. It was a seventh of their time, and folding was most of the rest.
