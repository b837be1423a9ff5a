# The status called a serving node missing

`serving-node-called-missing`. It was left over from [the fix of `remove`](remove-takes-running-node.md).

**How it showed.** A replica that could not reach the coordinators served fresh reads, while `/v1/cluster` listed it as `missing`.

**Cause.** Up to 24 nodes, `Survey` asked only the group and the registry, which such a node leaves after 15 s.

| option | verdict |
| --- | --- |
| Ask every known node directly | Each answer would wait 0.4 s while a machine that is off stays listed. Not built. |
| Always count through the relay tree | A node that has just paused would hold the answer for 1.5 s. Not built. |
| **Count through the tree when a known node was not asked, passing over those that were silent** | One more round through the tree while a node is missing. Chosen. |

**Test.** `OperatorTest.norIsItCalledMissing` failed with 4 and with 13 nodes before the fix.

**What is left.** A registered node that the asked node cannot reach is still `missing` in that node's answer, as is an unregistered one below it.
