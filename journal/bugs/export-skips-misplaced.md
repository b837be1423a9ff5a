# An export in parts left out misplaced listings

Found by the model tester of clients.

## How it showed

After [a batch was stored in the wrong partitions](builder-takes-other-partitions-lines.md), `export --parts 2` exited with 0 and lacked all 20 of its listings, which a search found.

## Cause

A part was asked only of the partitions that its hash allows.

## Fix

Every part asks every partition, so the parts are the snapshot's matches whatever it holds. An id that is stored twice is exported twice, as a search finds it twice, until it is [mended](../misplaced-listings.md).

## Cost

Each part hashes the id of every match, as it does with one partition. That is up to gcd(parts, partitions) times the hashing of before, and no more listings are read or sent. Speed was not measured.
The skip could return if a partition told the gatherer that it holds no misplaced listing.

## Test

`SwappedAddressesTest.thePartsOfAnExportHaveMisplacedListings`.
