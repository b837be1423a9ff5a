# The Java client

## The problem

The cluster keeps its promises by refusing: `too_stale`, `lagging`, `outcome_unknown`, a cut export. Each has one right response, and an
application that gets one wrong has a duplicate order or half a catalogue. The client makes those responses once.

## A node that hangs

A dead node refuses connections, which is easy. A paused one accepts them and says nothing, and looks just like one that is running a heavy search.

| option | why not, or why |
| --- | --- |
| A short timeout for each try | It kills every honest heavy search, on one node after another. |
| Only steering by latency and requests in flight | It learns late, and the reads already sent wait for the whole pause. Measured below. |
| A second try beside any that takes 100 ms | It doubles the heavy searches just when the cluster is busy. |
| A second try after 100 ms if the node has answered *nothing* since, and after 1 s otherwise | Chosen. The first try is left running. |

One of three replicas was stopped for 4 s, under 250 searches a second for 6 s, timed from when they were due. Three runs each, at `85579fd`, on a busy
machine:

| | p99, ms | worst, ms | reads over 1 s, of 1,500 |
| --- | --- | --- | --- |
| no fault | 11, 7, 7 | 26, 14, 10 | 0 |
| steering alone (`hedgeAfter` of a minute) | 3,303, 2,819, 3,044 | 3,993, 4,005, 4,003 | 27, 22, 23 |
| with the second try | 12, 7, 6 | 134, 104, 104 | 0 |

Steering alone already keeps the paused node to some 25 of the 300 or so reads that were its share. The second try rescues those.

A refusal is counted as a slow answer of 250 ms. A node refuses quickest when it is in most trouble, so its true latency would attract more traffic.

## Writes

A write that is shed was at first tried through two more nodes, like any refusal. They passed it to the same primary, so an overloaded primary got
each batch three times. `overloaded` now backs off at once.

The exceptions are divided by what the caller may assume, and not by cause. After one try that may have arrived, no later refusal proves anything, so
the result stays `OutcomeUnknownException` until a try succeeds. The write timeout is capped at half of the ten minutes for which keys are kept,
since a repeat after that could apply twice.

The writer has no linger time: a batch is whatever arrived while the last was in flight. So a lone write waits for nothing, and there is no setting
to get wrong. Several batches may be in flight only if they share no listing, which keeps each listing's order with no help from the server.

## Tokens

A shared client follows its writes and not its reads. Following reads too would make every thread wait for the newest snapshot that any thread had
seen, on every replica. A `Session` does follow them, for one user.

## Exports

Cursors come every 1,000 listings. Holding listings back until the next cursor would need memory for a thousand of up to 1 MiB. The client instead gives each at once,
counts them, and after a failure skips that many. That is exact only because an answer is a pure function of the request and the snapshot.

A slow reader can be minutes behind its socket's buffer, and so learn that its node has died after the lease has run out. So the client touches the snapshot
twice a second, on any node, while the export is open.

## What it stands on

The JDK's `HttpClient`, so that the jar is 90 KB, needs only Jackson and brings no Netty into an application. It compiles for Java 17.
