# `remove` accepted a node that was serving

**Found by** the model tester of the operator's tools, in 2 runs of 2. A replica could not reach the coordinators for 15 s, and went on following the log. `remove` dropped it from the list, so that neither `recover` nor a rise of the formats would have asked it.

**Cause.** Absence from the coordinators' registry was taken for a stop.

**Fix.** The node is asked at its last address, and one that answers is not removed.

**Test.** `OperatorTest.aNodeThatServesIsNotRemovedThoughTheCoordinatorsHaveLostIt` failed before. The script holds.

**Cost and what is left.** `remove` takes up to 0.4 s longer. `/v1/cluster` still calls such a node `missing`: asking there too would slow every answer while a dead node is listed. (That was [mended later](serving-node-called-missing.md).) A node that is cut off from everything cannot be told from a stopped one.
