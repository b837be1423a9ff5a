# A builder stored another partition's lines

Found by the model tester of safety between groups.

## How it showed

Two builders had each other's former addresses, and the primary dialled the old ones once more. A batch of 20 puts got 200. All 20 then got 404 by id, and a search still had them after their delete.
With one address reused, ten were lost and ten were there twice. Nothing was logged.

## Cause

Three checks were missing. An envelope did not say whom it was for. A builder checked each id against the number that came with the lines, and never that against its own.
And lines that were kept from an earlier message won over those in a proposal, so one stray message spoiled the right one.

## Fix

[Messages name their addressee](../naming-the-addressee.md). `PartitionWriter` also drops lines of another partition, which protects it from a primary of 0.4.0, and `ParsedShares` replaces kept lines that differ from a proposal's.

The first plan stopped there. But a proposal need not have any lines, and then nothing in it shows the partition. Such a one is now taken only with an addressee.

## Tests

`SwappedAddressesTest` has a scenario for each rule, which fails under that rule's `WRONG_NODE_*` weakening. The whole swap is in `aBatchIsWholeThoughEachBuilderGetsTheOthersProposal`.
