# A change of the configuration was parsed on the primary's loop

Found by a model's review of 0.6.0. No request is known that ended a primary so.

## How it showed

With a model of 300 trees, each edit of a rule held `fresh` reads for 90 to 200 ms. By reading, any exception but a refusal would have ended the primary, and then each successor that got the client's repeat.

## Cause

`Reconfigurer.log` applied the change itself, and that parses presets, rules, models, schemas and codebooks.

## Fix

`ChangeChecker` applies such a change on a worker, to the configuration and seq that it would follow. The loop takes the result only if both are still the same. A bug refuses that one change.
The change stays first in the queue meanwhile, so writes behind it still wait for it, but reads and heartbeats do not.
It first ran on the parsers' workers. `SchemaTest.aBatchThatWasParsedForTheOldSchemaIsParsedAgain` stalls those, and showed that all writes would then wait behind any slow batch. It now takes a flush's worker, which is idle during its turn.

Every node's loop still parses a schema once it is logged. The worker does the same beforehand, so that cannot be where a bug is first met.
The other parsers in `store` and `cluster`, of batches, filters and preconditions, already ran on workers.

## Test

`ConfigChangeTest.aChangeThatMeetsABugIsRefusedAndHoldsItsPlace`.
