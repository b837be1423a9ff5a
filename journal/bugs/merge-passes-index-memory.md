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

MERGECOST
