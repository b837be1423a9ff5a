# Finding a typo's words

## The problem

A word with typos stands for every word within one or two edits. All must be found, in every segment, whenever the exact matches do not
fill the count. The profile said that this was nearly the whole search: 80% with one edit, and 97% with two.

The reference vocabulary is the hard case. Its 1.4M words include every string of two or three of 75 syllables, so starts rule out
little and a word has dozens of true neighbours.

## Options

| option | one edit, µs | two edits, µs | |
| --- | --- | --- | --- |
| Walk each sorted dictionary, seeking past what cannot match | 11,000 | | Lost (`225d426`). A cache miss at each step of each seek. |
| Make every last edit, and look each up by hash, in each segment | 2,050 / 5,992 | 25,233 / 53,915 | `2ba0d39` and `54acfde`. Still the path for a segment not yet learnt. |
| That, but where few words have a start, test those instead of guessing | | 19,834 / 33,453, beside 22,492 / 49,519 | Dropped uncommitted: a second way to count edits, for 12%. |
| Store each word's deletions in the segment, as SymSpell does | | | Reasoned. Six or more keys a word for one edit, in every merge and shipped to every replica, used or not. |
| Cache the expansions of a typed word | | | Reasoned. Misspellings are the words that do not repeat. |
| Guess once, against one filter of all the segments' words | 660 / 2,492 | 3,332 / 7,224 | Built. |
| **That, with the filter's loads in a loop of their own** | **524 / 1,977** | **1,983 / 3,884** | Ships (`b202888`). |

Mean / p99, measured as for [prefixes](prefix-lists.md), and again with equal answers. The first row's figure is from the message
of `2ba0d39`, which gives 2 ms for the second.

We twice made the look-up in a segment cheaper before asking why there were 24 of them. The segments have mostly the same words, and
any *superset* of their words gives the same answer, since what passes is still looked up in each. So the filter may be shared by every
snapshot, may keep the words of retired segments, and needs no place in the log. It holds the words' starts too, so the walk that prunes
two edits also runs once.

## Who fills the filter?

| option | outcome |
| --- | --- |
| Each node, as it loads a segment | Reasoned. Every replica would pay for every flush, with or without typos. |
| The first search to meet a segment | Reasoned. It would read over a million words while a shopper waits. |
| **Each search that had to do without, about as many words as it made guesses** | A segment that lives 50 ms is never learnt, a large one is after a few thousand searches, and no search does more than about twice its work. |

The price is that typos are slow for the first seconds of their use, and for a while in a large merge's output.

## Three ways that it could have given a wrong answer

- A search sifts its guesses once, and another thread may finish learning a segment after that. So a search takes a `View`, which
  speaks only for segments finished before it was made.
- A segment read in place is only known to be sound afterwards, and a word missed through damage would stay missed. So only verified
  copies are learnt. A node short of index memory keeps the slow path for the rest.
- A full filter is replaced by an empty one four times the size, up to 1/32 of the heap. What was learnt belongs to the filter, and
  goes with it.

`LargeVocabularyTest` fails against the oracle if the filter leaves out one word in twenty. It did not at one in 500, which is what
`KnownWordsTest` is for.

## What is left

With one edit, opening and reading the true neighbours' lists is now most of the time. A word that is spelt right has neighbours too,
and they count in `total`. Looking for them only when nothing matches exactly would be quicker, but then adding one listing could take
hundreds out of an answer.

Beside OpenSearch, per CPU-second at 4M listings, two edits went from 2.1 times its rate to 9.5, and one from 5.7 to 7.6. The earlier
run was on cores shared with other work and the later was not, so the table above is the better guide to what the change did.
