# Finding a typo's words

## The problem

A word with typos stands for every word within one or two edits. All must be found, in every segment, whenever the exact matches do not
fill the count. That is two searches in three while a shopper types. On `market`, such searches were 15% of the traffic and half of the
engine's time.

The first release made every last edit as a `String`, sifted the guesses through one Bloom filter for the process, and then looked the
rest up in each segment. It took a lock for each segment, and its filter was shared by the simulator's nodes.

## Finding the words

| option | outcome |
| --- | --- |
| Walk each sorted dictionary, seeking past what cannot match | Lost (`225d426`): 11 ms for one edit. A cache miss at each step of each seek. |
| Make every last edit, and look each up by hash, in each segment | 2 ms for one edit and 25 for two, on `reference`. Still the path for a segment not yet learnt (`DictionaryFilter`). |
| Guess once, against one filter of all the segments' words | The first release: 0.5 and 2 ms there. |
| Store each word's deletions in the segment, as SymSpell does | Reasoned. Six or more keys a word, in every merge and shipped to every replica, used or not. |
| The same in memory, for two edits | Reasoned: about 29 entries a word. |
| Hashes that an edit updates in a few instructions, and for each start the letters that follow it | Built. About 200 probes for one edit, which we put at 2 µs. They took 76 µs a search, and a word of nine letters made a search 1 ms. |
| **Keys with one blank, which give the letters that fill it; probes made in batches** | Ships. About 30 probes for one edit. The search with nine letters took 0.3 ms. |

The wrong guess was that probes which do not depend on each other overlap by themselves. On our virtual machines a cache miss takes
160 to 200 ns alone and 17 ns in a loop that does nothing else, and a recursion full of unpredictable branches gets the first figure.

In `KnownWords` a blank's or a start's letters are bits in three neighbouring longs, each turned by part of the hash, so one
cache line gives a superset of them. It learns every spelling of a word, singular and plural, so a guess is folded only if it passes.
Words with a digit are never typos and are left out, so SKUs and model numbers take no room.

At first a word was taken as learnt if its 63-bit keyed hash was. Among ten million words that would hide one from typos with a chance of about
1 in 200,000, which is a wrong answer. Now a slot leads to the word's text, for 16 bytes more. A longer hash would have cost 8, but would still only
be likely to be right. The second cache miss overlaps with those of the batch.

## Who learns the words?

Any *superset* of a segment's words gives the same answer. So the vocabulary is shared by a node's snapshots, may keep the words of
retired segments, and needs no place in the log.

| option | outcome |
| --- | --- |
| Each node, as it loads a segment | Reasoned. Every replica would pay for every flush, with or without typos. |
| Each search that needs typos learns 16,384 words, smallest segment first | Built, and failed live. At a few hundred such searches a second new flushes took all of it, the large segments were never learnt, and typos were 50% of all search CPU. |
| **That, and as long again as the unlearnt segments will cost the search** | Ships. The same run, under 60,000 updates a second: 12%, of which learning is 5, start included. |
| A merge's output counts as learnt if its inputs were | Not built: it needs a hook in the store. By arithmetic it halves the learning, which is about 0.05 of a core. |

Learning takes no lock. Bits are only ever set, a word's key is published after its bits, and two threads that learn the same words just
do the same work. Only verified copies are learnt, since a word missed through damage would stay missed.

A full set gives way to one four times the size, and each segment keeps the old one until it has been learnt again. A word takes 64 bytes,
off the heap. The limit was first a share of the heap, which with a 4 GiB heap came to a million words, fewer than `reference` has. It is
now a sixth of the loaded index, if that is more.

## Reading the neighbours' lists

This is now most of the cost. On `market` at 4M in 23 segments, a word of five letters has 31 neighbours and one of six has 7. A search
opened 185 of their lists and made 400 visits to lists, at about 350 ns each, for only 20,000 postings. So the cost goes by lists and
segments, and hardly by listings: without the largest segment, which has three quarters of the docs, a search cost 20% less.

| option | outcome |
| --- | --- |
| Look up a word's many typos only in segments where a candidate gets that far | Ships (`Expansion`). The other segments are planned by what the largest had. |
| Copy lists of up to 128 postings into one array | Ships (`WordLists`). |
| Intersect the two smallest clauses in unsorted batches of 8,192, and sort what is left | Ships (`UnionPair`). With the two above and loading a range's lines ahead: 514 to 417 µs. |
| Keep each segment's merged list of a word's typos, as for [starts](prefix-lists.md) | Lost. One look-up in ten hit once the allowance was full, and starts were crowded out. |
| Where typos are rare, let their lists lead, so that the words' own are not intersected twice | No gain at 1M: 193 µs without and 196 with. It may pay with exact counts in a large index. |
| Plan the exact matches as a plain search does, when no word is unfinished | No gain: 209 µs and 206. The words are then looked up twice. |

## Results

One thread's CPU time in µs, mean / p99. Both builds ran in one JVM, taking turns of 200 searches, on a machine so busy that only the
ratios mean much. No segment changed meanwhile, and every answer was the same. "Before" is `11ce313`, so the gain includes that of the
executor's other changes.

| | before | after |
| --- | --- | --- |
| `market`'s typing, 0.9M listings in 22 segments | 924 / 6,564 | 264 / 1,038 |
| Typos allowed in 1 to 3 words | 709 / 6,355 | 251 / 1,145 |
| One word of nine letters | 2,475 / 5,760 | 150 / 269 |
| ESCI's queries cut anywhere, in 1M listings made of real product texts, 18 segments | 815 / 6,106 | 164 / 613 |
| The same queries whole, with typos | 1,317 / 8,360 | 181 / 509 |

Nothing was measured at 40M.

## What is left

The profile is flat, and typing still costs five to seven keyword searches. Analysis 2 looks for typos only when fewer than ten listings match exactly. That is still so of
most searches of three words or more, and typos remain about half of typing's time.
