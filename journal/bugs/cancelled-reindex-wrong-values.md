# A re-index that was cancelled in a handover indexed wrong values

Found by the model tester that reviewed the design, and shown with real processes.

## How it showed

A re-index of `price` from 2 to 3 places was cancelled just as a new primary began, prices were patched, and it was asked for again. A price of 100 was then found as 10, on every node.
With an added field, the patched listings were found by their old value and had the member twice.

## Cause

A rewrite that began before a next schema was given up must be dropped, since patches may then change that schema's fields in place. `Merges` learnt of a cancel by comparing with the schema that it saw last.
A new primary began its rewrites before it first looked, so a cancel that was its first request went unseen.

## Fix

Replaying a configuration notes in the manifest which record last gave up a next schema, and a rewrite is compared with that. Nothing has to watch.
A checkpoint does not need the position: no rewrite begins before its node's checkpoint.

## Test

`CancelledSchemaTest` fails without the fix.

## An index that is spoilt already

Both forms were made with the last release, and the cluster was then upgraded. That alone mends neither.

- Wrong numbers are only in the index, so any re-index that changes something mends them. One more decimal place, and then back, did.
- An added field is stored twice, and a re-index then finds the listing by both values. `tessera export` stops at the duplicate, and `POST /v1/export` gives it. Putting those listings again with the second value mended them.
  A re-index cannot choose for itself: after a further patch the first value would be the newer.

## Cost

None in format or availability, and one comparison in speed.
