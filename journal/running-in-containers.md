# Running in containers

## One command for a coordinator

`--new` is needed once and then refused, so no pod template could have it. It exists because an empty member must not vote: with one stale member it would roll the record back.

| option | verdict |
| --- | --- |
| Let `--new` stay, and ignore it where there is data | A member that loses its disk would vote. |
| `--new-until TIME` | The same, until that time, and it trusts a clock. |
| Found an ensemble when all the members are empty | They would need an authenticated protocol beside ZooKeeper's, or its private election messages. After all three volumes were lost, a repeated `init` would quietly make another cluster. |
| **A file that the operator makes once** | The same act as `--new`, at another time. It goes with the disk. |

The first version only wrote ZooKeeper's own `initialize` file and started again. That failed with "The current epoch, ffffffffffffffff, is older than the last zxid": a member that has waited empty has
stored the epoch -1. Those two files are now removed, but only if that is what they hold.

## Transient nodes

A node removes itself only after its loop has stopped, and only if a quorum read of its group's record does not list it. Those are the conditions of `tessera remove`. The result of the drain would not
do, since a primary may pick the node again between that and its end.

## Slow requests

The existing line, `Slow search`, is written by the node that did the work, and only for time spent running. With partitions that node knows neither the key nor `traceparent`, and the node that gathers logged nothing.
So there is a second line, written where the client is answered, for the whole time. `Server-Timing` is written straight into the answer's buffer, since `withHeader` would encode the shared head anew for each. Its cost was not measured.
