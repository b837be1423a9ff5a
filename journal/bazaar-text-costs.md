# What words and hits cost on `bazaar`

## The problem

`bazaar` is at about twice 0.5.0's rate, and the aim is 2.5. [The last profile](one-graded-list.md#where-the-time-goes) gave two fifths of a page to hits, highlights, look-ups, guesses and synonyms.
A replica also seemed to pay much more for a page than the engine did.

**The gain is about 1.07 on `bazaar`, as the product of its steps, and none on the shop. The aim is still missed.**

## How it was measured

With [`InStep`](../experiments/in-step/InStep.java), on 2M listings in 21 segments that stood still, after 30,000 searches. About 35% of the timed texts had been seen before.
The machine was a Zen 5 guest at a load of 70 to 190 on 32 cores. Each row is one run unless it says otherwise, so **trust a ratio to about 2%**. No answer differed in any run. Nothing ran at 4M or on a quiet machine.

## Where a replica's time goes

A real replica with two cores, 500,000 listings and 6,000 updates a second, flat out, after two minutes of searches. It answered 600 a second for each core.

| | % |
| --- | --- |
| The search, with writing its answer | 74 |
| Parsing it | 5.6 |
| HTTP, with its system calls, cursors and metrics | About 8 |
| Replay, peers, syncs and copies | 8 |
| The compilers; the collector | 2.3; 0.5 |

So nothing hides outside the engine. The rest of the gap to the engine's figures should be the larger catalogue and the fivefold stream for each core, which this run did not have.

Inside the engine, of 1,000 parts:

| | parts |
| --- | --- |
| Settling words' forms | 61 |
| Highlights, which 12% of searches have | 57 |
| Parsing | 57 |
| Hits; of those, unpacking values | 50; 14 |
| Looking terms up | 46 |
| Guesses | 39 |
| Synonyms, and those that a cursor keeps for typos | 24; 15 |
| Suggestions | 19 |
| Sorts by a value | 16 |

## The cache of words was too small for what we put in it

Four times the room gave 1.05. Counters then showed that each search wrote some 2 KB into the first ring, so that its 16 MB turned in about 7,000 searches. A word that came again later than that was settled anew.
Three quarters of the bytes were rests of over 64 postings. A rare word's list was copied whole, and then its stem's list, which is much the same.

| option | times as fast | memory |
| --- | --- | --- |
| Four times the room | 1.05, 1.05 | 96 MB more |
| Twice the room | 1.06 | 32 MB more |
| Dropping a rest's repeats | 1.01 | |
| **The longest list stays where it is, and short forms keep only what it lacks** | **1.03**, and 1.06 with the row above | |
| **That, with twice the room,** over searches 50,000 to 90,000 | **1.03** more | 32 MB more |
| That, on top of four times the room | 0.99 | |
| That, comparing short forms with long lists too | 1.00 | |
| That, with twice the room for queries | 1.01 | 128 MB more |
| Settling nothing at first sight | 0.99 | |
| Trying long forms one time in 20, or in 2, in place of 5 | 1.01; 1.01 | |

We took the two in bold. At 4M listings the room is 72 MB more, or about 1% of a replica's index memory, and that step was not timed on the shop.
On the shop's tape the build before it was 0.98 times as fast, and its searches with no words, which the change cannot touch, 0.97.
An earlier run there gave 0.94, and 0.81 with no words, which we put down to the compiler's luck in the facets' code.

## Suggestions

Each suggestion is searched for, to see that it finds the hit that made it. That search planned every segment, and now sees only its own hits' segments. No decision depends on the others, since it assumes plenty of matches.
Typed searches that have suggestions or highlights became 1.07 times as fast, which is under 1% of the mix.

## Tried and dropped

| | result |
| --- | --- |
| [Highlights that do not look for a word's parts](../experiments/highlights-without-parts.patch) in a listing that has the word | 1.01 on pages with highlights, and 6% less allocation |
| Four times the slots in each `WordMemo`, filled at first sight | 0.99 |

Three fifths of the stretches that a highlight traces have no sought word. A query's guesses make dozens of pieces sought, such as `whe` and `els`, and `~en0er`. Many are of its synonyms, which the patch must keep.

## Every kind of read

[`every_read.py`](../experiments/every_read.py) ran against a standby with 40,000 listings, before these changes. All but the kinds below had a median under 5.2 ms.

| ms | median | worst |
| --- | --- | --- |
| A phrase of common words, which no earlier search had | 183 | 220 |
| A description's `words` | 22 | 138 |
| Suggestions from 200 hits | 9.2 | 37 |
| 500 words; 30 unrelated words | 9.1; 8.3 | 27; 61 |
| `also` of 1,000 | 8.3 | 20 |
| 5,000 ids, or as many excluded | 6.3; 6.9 | 11; 10 |
| Highlights of 200 hits | 6.4 | 22 |
| An export of a hundredth | 6.1 | 19 |

A minus sign, a phrase or excluded words took 120 to 170 ms at worst. All the outliers read stored text.

[The sieve](phrase-sieve.md) let 23% of these listings pass for their bytes alone, mostly for an inch mark's backslash or a curly quote. It now passes over both, and over dashes, bullets and dots, which leaves about 7%.
The backslash alone gained nothing that showed, since those texts are ASCII and the outline is quick. It is folding a whole description for one apostrophe that costs.

| `Phrases` on three segments with 560,000 listings; ms in two runs | before | after |
| --- | --- | --- |
| `"the and"` | 2,322; 2,274 | 1,577; 1,560 |
| A description's `phrase`, "with for" | 1,697; 1,554 | 1,510; 1,056 |
| `"black women"` | 169; 163 | 136; 121 |

The old build took 1,650 to 1,830 for the first row some minutes earlier, so the gain is between 1.1 and 1.45. **The outlier is smaller, and is not cured:** it still reads every candidate.
`PhraseOutlineTest` now draws these marks and their neighbours, and passed 200,000 rounds.

## Wrong guesses

- I expected the replica to hide a large cost in HTTP or in shedding.
- I took the memos' misses for a lack of room, and the settling for a matter of policy. But room cured the settling, and did nothing for the memos.
