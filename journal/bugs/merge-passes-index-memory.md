# Merges of part numbers took a leader past its machine's memory

Found by a model tester, at the limits of 0.6.0.

## How it showed

An index of 1,495 MiB had a budget of 2,560, for a machine of 4,973. Adding a field took the primary to 5,484 MiB, of which merges had 4,015.

## Cause

A merge kept its whole dictionary, and every step's tables for both editions, until it was logged. It reserved disk and no memory.

## Fix

See [what a merge may take](../merge-scratch.md).

## Tests

`MergeMemoryTest`. `PrefixListsTest` shows that spilling and folding change no byte.

## Cost

In the script's case the primary now took 3,761 MiB at most, and merges 759. A merge that spills writes its dictionary, and 9 bytes a term, once more.
With a budget of under about 4 GiB the largest merge is smaller than the 6 GiB that it was, and with part numbers it is so sooner. A node that small then has a few more large segments.
