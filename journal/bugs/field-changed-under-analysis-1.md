# Two requests changed a field under analysis 1

**Found by** the model tester of the operator's tools. While a re-index changed `price`, `reindex --analysis 1` was accepted, and the cluster ended with the new field under analysis 1. One request for that is refused, since a cursor of analysis 1 does not say what type its sort key has. No wrong answer was seen.

**Cause.** The request was compared only with the schema that was pending.

**Fix.** It is compared with the one in force too.

**Test.** `ConfigChangeTest.aFieldIsNotChangedUnderAnalysis1ByTwoRequests` failed before. The script holds. There is no cost.

**A lead that was left.** The tester once saw `schema add F --type T`, while a re-index to that type was pending, print that the field can be queried and then fail.
