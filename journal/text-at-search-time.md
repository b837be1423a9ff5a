# Text at search time

## The problem

A third of a `bazaar` page was work on text, and none of it depended on the snapshot: stemming the query and its guesses, looking up and parsing synonyms, analysing each hit's title for its highlight, and cutting each candidate into tokens for a phrase.
The profile was flat below those heads. Each piece of code runs once in a search, from cold caches, so a tighter loop gains little and only doing less does.

## How it was measured

With [`InStep`](../experiments/in-step/InStep.java) on the stores of 4M listings, as in [the executor's entry](page-executor.md). The machine had a load of 20 to 100 on 32 cores, so **trust the ratios**. Each is one run.
No run had over 24,000 searches before it was timed, so the memos below were colder than a replica's. No answer differed in any run.

| change, by itself | `bazaar` | `shop` |
| --- | --- | --- |
| Each word's stems and synonyms are remembered, and a Bloom filter is before the rules' keys | 1.05 times | Not run apart |
| The `Vocabulary` knows stems, and a split's first part is sifted before anything is stemmed | 1.03 | Not run apart |
| Highlights and suggestions, by the profile of one run that had this and the next | 1.05: 382 µs to 213 | 1.02 for all four, and 1.12 for a page with highlights |
| Phrases | 1.02: 86 µs to 19 | It has none |
| Each word's guesses are kept | 1.02† | 0.98, within the noise |
| Whole queries are remembered, with their synonyms. **Taken out again.** | 0.99† | 1.01 |
| A run of words is given up once no rule's phrase starts so | 1.01†; 1.17 for a pasted title, and 2.6 for 500 words | It has no rules |
| English stems are ruled out by two letters; plain words skip the tokenizer; `exists` unpacks one byte | Not timed | Not timed |

† On 250,000 listings, where text is a larger share.

So a `bazaar` page is about 1.2 times as fast, and allocates 480 KB in place of 650. A `shop` page is hardly faster, since it had little text to begin with.
In the last run at 4M, of 3,435 µs, synonyms, guesses and typos still took 276, highlights, suggestions and phrases 232, and parsing and hits 359. **The design's aims were 70, 100 and 130, and all three are missed.**

A hit's floor is some twelve lines of memory and a miss of the page tables, or about 0.5 µs. It takes 2 µs on `shop`, of which half is waiting for those lines. We left that nearly alone.

## Words are remembered, and queries are not

`WordMemo` keeps what the rules made of a short text: a word's stems, its neighbours among the rules' words, whether its splits have synonyms, a synonym's parsed phrase, and the places of a stretch's words.
A text is kept only when it comes a second time, so codes and typos push nothing out. The tables have about 100,000 slots between them, and some 25 MB when full, by arithmetic. A heap under 2 GB has fewer.
These gains need repeated *words*, and no repeated query.

A word's guesses depend on the listings, and are kept with the hashes of the spellings that ruled out the others. A search tests just those again, since one guess too many finds nothing.

| option | verdict |
| --- | --- |
| Parse every synonym when the rules are read | No. A parsed phrase takes about a kilobyte, so a megabyte of rules would take 100 MB. |
| Remember whole queries, with their synonyms | Built, and taken out: the history has it as "Read a popular query, and find its synonyms, once". With 4,096 slots, the time of parsing fell by a quarter on `shop` and not at all on `bazaar`. |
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

On 250,000 listings, 1,000 searches made from their titles had the same answers as before, at these speeds. That was before the guards.

| | phrase | of unrelated words | with a hyphen | in the title | a title's `words` | a description's | excluded `words` | minus sign |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Times as fast | 2.0 | 3.5 | 2.5 | 4.0 | 1.8 | 2.1 | 1.6 | 0.83, and 1.4 at the median |

## Every kind of read

[`every_read.py`](../experiments/every_read.py) sends one read at a time to a standby, with inputs that nothing was tuned to. None was refused.
Both nodes and the client shared four cores with other work, at a load of 50 and then 75, and the nodes were hardly warm. **So only the differences between rows mean much.**
The smaller run came before the second outline and all later changes. The larger had them, and the new matching and window too. 16M did not fit our disk.

| ms: median; worst | 40,000 listings | 1M |
| --- | --- | --- |
| get | 0.4; 8 | 0.4; 6 |
| get, absent | 0.4; 8 | 0.4; 3 |
| 1,000 gets | 4.0; 16 | 6.0; 12 |
| one word | 1.9; 16 | 1.9; 5 |
| two words | 2.4; 14 | 2.4; 9 |
| five words | 3.9; 12 | 3.9; 11 |
| four unrelated words | 7.9; 19 | 3.7; 10 |
| 12 unrelated words | 6.1; 20 | 6.7; 17 |
| 30 unrelated words | 31.3; 54 | 15.9; 34 |
| a pasted title | 11.8; 36 | 9.3; 24 |
| a pasted description | 24.3; 58 | 13.9; 33 |
| 500 words, literal | 37.7; 63 | 14.0; 42 |
| an id as q | 0.9; 4 | 1.3; 4 |
| typos | 2.6; 5 | 2.9; 9 |
| German | 2.2; 12 | 3.7; 12 |
| Japanese | 2.6; 9 | 2.7; 10 |
| Russian | 2.3; 6 | 3.0; 6 |
| a size | 2.7; 12 | 3.5; 14 |
| one letter typed | 0.9; 4 | 1.3; 5 |
| a start typed | 1.4; 7 | 2.5; 9 |
| a word and a letter typed | 1.5; 13 | 2.2; 6 |
| suggestions | 8.2; 22 | 5.5; 15 |
| suggestions, 200 hits | 23.1; 156 | 20.0; 132 |
| phrase | 4.9; 44 | 12.8; 574 |
| phrase of unrelated words | 3.9; 313 | 10.2; 644 |
| phrase of common words | 450.8; 451 | 3776.4; 5298 |
| phrase with a hyphen | 27.3; 131 | 18.4; 524 |
| minus | 3.5; 57 | 3.3; 50 |
| title's words | 3.9; 65 | 9.4; 52 |
| title's phrase | 1.6; 216 | 3.6; 143 |
| description's words | 32.4; 213 | 79.8; 141 |
| words excluded | 3.6; 96 | 4.1; 4878 |
| description absent | 4.1; 42 | 14.0; 45 |
| highlights | 3.0; 10 | 3.3; 12 |
| highlights, descriptions | 4.0; 24 | 4.2; 8 |
| highlights, 200 hits | 19.4; 40 | 11.1; 26 |
| 200 whole hits | 3.5; 15 | 2.9; 8 |
| 1,000 whole hits | 7.3; 31 | 7.6; 14 |
| offset 2,000 | 0.9; 11 | 3.1; 6 |
| offset 10,000, by price | 4.3; 20 | 36.6; 58 |
| offset 2,000, distinct | 2.1; 13 | 9.7; 22 |
| second page | 1.5; 9 | 1.6; 6 |
| second page, distinct | 1.3; 12 | 2.7; 4 |
| window of 1,000 | 2.9; 14 | 3.5; 26 |
| by price | 0.8; 10 | 1.8; 8 |
| by stock | 0.5; 16 | 2.0; 9 |
| by time | 0.6; 4 | 1.9; 6 |
| by three keys | 1.4; 3 | 3.4; 11 |
| all by three keys | 1.5; 8 | 2.2; 4 |
| distinct of three values | 1.3; 3 | 3.5; 13 |
| count of distinct | 2.5; 17 | 9.2; 19 |
| count of all | 0.7; 5 | 2.0; 11 |
| facets of all | 6.5; 25 | 16.3; 142 |
| facet of 1,000 values | 5.8; 16 | 2.9; 6 |
| facet of 100 ranges | 5.8; 24 | 2.6; 4 |
| 100 brands | 1.6; 9 | 3.3; 9 |
| 5,000 sellers | 11.4; 16 | 8.7; 13 |
| 5,000 ids | 10.0; 11 | 13.9; 17 |
| 5,000 ids excluded | 10.6; 21 | 16.2; 28 |
| 100 ranges | 1.7; 5 | 2.5; 5 |
| $or of 100 | 3.8; 10 | 5.0; 8 |
| also of 1,000 | 18.2; 39 | 19.8; 40 |
| 100 pinned | 1.8; 3 | 2.6; 6 |
| candidates | 2.8; 6 | 5.1; 13 |
| explain 20 | 2.1; 3 | 2.7; 9 |
| export of a seller | 1.9; 20 | 7.4; 341 |
| export of two words | 2.8; 48 | 9.0; 249 |
| export of a 100th | 8.5; 23 | 219.9; 237 |

Conditions that read stored text are the only gaps of another order, and a phrase of common words is the worst. It is **not mended**.
The worst excluded word was probably one that most matches had, so that each went through the full rules. A plainly written word is now accepted by its outline, which was not timed.
An earlier run at 1M, on a busier machine, showed `exists` on a text and queries of 500 words. The first now unpacks one byte, and the second give up their runs of words early.

## What is left

- A phrase of common words still reads every candidate, so it grows with the catalogue. Only lists of pairs, or a filter of each listing's pairs in the segment, would end that.
- What remains is spread thin: no method has 10 µs of its own. The next step is a query that is resolved into arrays, in place of records in lists and sets.
- Each full page works out the synonyms that its cursor might need for typos, though hardly any cursor does. Leaving them out would refuse a few more cursors after a change of the rules.

## Wrong guesses

- I expected the memos to halve the time of synonyms and guesses. They gained less, since a join of two words seldom recurs, and building each search's small lists costs as much as the rules did.
- I expected 1 to 5% from remembering whole queries, and found none. The likely cause is that the popular ones are short and cheap, and that the rest then run colder code.
- I expected phrases to be slow in the tokenizer. It was a seventh of their time, and folding was most of the rest.
