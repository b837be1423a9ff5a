# Skipping invalid lines, and backfills

A model that tried Tessera as a new user fed it 300,000 changes with 235 bad rows. A refusal names only the first bad line, so 32 batches took
268 requests. Its backfill of a new field changed nothing, since every line had the version that it had before.

## Where lines are skipped

Only the last of these was built.

| option | why not |
| --- | --- |
| The node that takes the request drops the named line and sends the batch again | The first refusal is committed under the key. With a derived key for each try, `settle` would call a batch refused that was applied. |
| That node validates by its own schema | It may be a change behind, and a repeat through another node would get another `rejected`. |
| Each builder skips its own lines | The primary must still drop those without an id, and a line with a filter is judged by all. That is three places for one rule, and new members in shares and verdicts. |
| **The primary checks each line first, and blanks the bad ones** | It parses each line once more, on its parsing lanes and without analysing it. |

Blanks keep the other lines' numbers, so nothing after that step knows of the feature but the receipt. A change of the schema reads a queued batch
again from what was sent, so `rejected` is always by the schema under which the batch commits.

A batch whose lines are all invalid takes a seq and gets 200. A 400 would have given every feed a second path, which only its worst day runs.

A failed `if` is not skipped. A checkout whose third line is out of stock must not sell the other two because of a parameter that was meant for bad JSON.

## What `or_equal` means

The first idea was to let only a put pass `version >= whole`. But a put leaves alone the fields that a patch of its own version has set, and an export omits
those, so a cluster and its imported copy would have taken one backfill differently. The rule is now the same for every operation and field: while the listing
exists, an equal version counts as newer. For an absent listing the member does nothing, which is why it undoes no delete, with a version or without.

`EqualVersionsTest` compares it with the oracle among 2 to 8 listings, where ties are common. `SkippedLinesTest` does so for both features with 1, 3 and 16
partitions, with refusals among the batches, and repeats every key after a takeover.
