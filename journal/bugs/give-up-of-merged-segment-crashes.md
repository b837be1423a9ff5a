# Giving up a segment that had been merged ended the node

**Found by** a model that tested the operator's tools.

**How it showed.** A segment was damaged on every node, and a logged merge had replaced it since the last checkpoint. The `recover --give-up` that the refusal advised ended the node with `NoSuchElementException`, each time.

**Cause.** A merge's output takes over what is cached of all its inputs. A salvage passes no inputs when one is lost, and `SegmentCache.inherit` read the first. No test had given up an input.

**Fix.** With no inputs nothing is inherited.

**Test.** `SalvagedMergeTest` failed with that exception. It also requires every listing afterwards, since the output has all that the input had.

**Cost.** None.
