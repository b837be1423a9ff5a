# Four leads on the heap's budgets

**Found by** models that read the code. Each was tried on two real nodes with heaps of 512 MiB, on a machine with three or four runnable threads for each core.

| lead | what was run | result |
| --- | --- | --- |
| Waiting batches with filters fill the limit on bodies | 18 batches of 4 MB, each with a `patch_where` of 100,000 listings, sent once | It did not show. The ledger refuses such batches before their bodies fill that limit. Five waited for up to 22 s, and 60 of 63 plain writes passed them. With 18 writers that repeat each refusal after 0.1 s, only 6 of 41 plain batches of 4 MB were taken: that is an overload, and 429 is its answer. |
| While a batch waits for heap, exports and large answers are refused | Six writers of 32 MB batches, beside exports and searches on the primary | None of 13 exports and none of 125 answers of 0.5 MB was refused. 22 of 94 answers of 4 MB were, and later tries passed. That is the documented price of letting a waiting batch go first; without it [batches starve](arriving-batches-starve-parsing.md). |
| The budgets come to 509 of 512 MiB | For 90 s, that flood with batches of prose, small patches, facets of 400,000 values, `distinct`, exports and answers of up to 32 MB | No node ended. The sum is of limits, which this load did not reach all at once, so it is a trial and no proof. No answer of 32 MB found room while the flood lasted. |
| Highlights on tables of numbers give 429 for good | Titles of 10 kB | **It shows**, as `highlights-time-out`. The cause is time, and not the heap. |

## `highlights-time-out`

Analysis gives no offsets, so `Occurrences` analyses every run of one to eight pieces until it has found each word. A table gives many words for each run. A search may take 10 s, and each try does the same work.

| text of 10,000 characters | words made, for a plain word | for a size of eight pieces | time for that |
| --- | --- | --- | --- |
| Prose | 4,000 | 136,000 | 44 ms |
| Sizes and weights | 4,400 | 260,000 | 300 ms |
| A table of numbers | 18,000 | 735,000 | 1,170 ms |

A page of 20 such tables failed for the long size, and one of 200 for a plain word. Two fixes were weighed against these figures, and neither was built.

- Stop after so many words, and mark only the first occurrence. A bound that spares lists of sizes leaves tables a third of their time, so larger pages still fail, and it turns a refusal into missing marks.
- Try runs only in the blocks that give the word. [The allowance for numbers](number-table-ends-primaries.md) follows a text's length, so a block need not give what the whole text does.

The cure is offsets from the analysis, whose three versions have none. A smaller page passes. [A later fix](highlights-time-out.md) took most of the time away without them.
