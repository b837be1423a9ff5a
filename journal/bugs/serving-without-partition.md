# Nodes stayed ready while a partition was down

**Found by** a model that tested the operator's tools. With one partition dead and no writes, the other nodes were ready while every search got 503.

**The behaviour stays, and the manual was corrected.** In that state six gets of nine and two writes of four succeeded, being for the other partition. Every node is alike in this, so a balancer has no better one to choose, and would only stop those too.
Once writes have left the partition behind by `--max-lag`, the nodes are unready. `GET /v1/cluster` and the dashboard name the partition.
