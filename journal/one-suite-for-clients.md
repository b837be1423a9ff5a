# One suite for three clients

## The problem

Twelve of the fifteen bugs that testers found in the clients of 0.6.0 were in Python and JavaScript, and several had been found and mended in Java before. Java had some 100 tests against scripted nodes. The other two shared five tests on a real cluster.

## The options

| option | verdict |
| --- | --- |
| Thin bindings over one core | One copy of the logic, but a native library for a browser and for `pip`. Not built. |
| A faulty proxy in front of a real cluster | It cannot make a forgotten key, a full disk or twelve nodes cheaply, and each case takes a cluster's start. Not built. |
| Port Java's tests twice | Three copies that drift, which is the problem. |
| **Java's scripted nodes, and a puppet in each language** | Chosen. A case is one lambda, which runs for the three built packages side by side, each with nodes of its own. |

`ClientWritesIT`, `ClientReadsIT` and `ClientRoutingIT` have 83 cases, and take 43, 28 and 80 s on three cores. `AllClientsIT` keeps the faults that need real processes. 31 tests of the Java client that they cover were removed. Those that set Java's clocks, interrupt a thread or look at its hedges stayed.

On the clients of 0.6.0, 37 of the first 79 cases failed: 23 of writes, 3 of reads and 11 of routing. Java failed in each class, so the suite found bugs in the client that it was drawn from: see [repeats](bugs/repeat-says-not-applied.md) and [strangers](bugs/undiscovering-client-changes-cluster.md).

Scripted nodes can be wrong. One [ignored a header](bugs/deposed-region-stops-sink.md), and so passed a fix that failed on real regions.

## The Java client's old bugs

| bug | case |
| --- | --- |
| `refused-then-applied`, `java-repeat-after-recovery` | `aRefusalThatIsRemembered…`, `aRepeatIsRefusedOnlyIf…`, `aRefusalIsNotFinal…` |
| `settle-forgets`, `lost-keys-settle-never-applied` | `onlyAKeyThatIsKnownToBeKeptIsCalledUnused` |
| `sleeping-client-repeats-batch` | `aMachineThatSlept…`, `aKeyThatTheClusterMayHaveForgotten…` |
| `slow-filter-never-commits`, `unsettled-key-blocks-client` | `otherWritesLet…`, `aFullDiskHolds…` |
| `late-request-applied` | `eachNodeBehindABalancerGetsADeadline…` |
| `vast-exponent-spoils-pages`, `half-pairs-spaces-and-sizes` | `soDoesOneWithAVastExponent`, `textIsSentAsUtf8…` |
| `session-goes-back`, `at-hides-lost-write`, `bad-cursor-drops-token` | The sessions' cases of `ClientReadsIT` |
| `export-gives-up`, `cut-export-looks-whole` | `itGoesOnIfItsNodeDies…`, `anExportIsExactWherever…` |
| `client-in-another-cluster`, `stranger-refusal-is-final` | The last seven of `ClientRoutingIT` |
| `balancer-taken-for-one-node`, `new-client-behind-balancer` | The four with a balancer in their names |
| `hedges-choke-slow-link` | `anAnswerThatIsArriving…`, `aSlowUpload…` |

The bugs of `Writer`, of Jackson's table of names, of joining `Query`s and of Java's `GET`s behind Varnish have no counterpart in the other two.

## Choosing a node

Python and JavaScript ranked ready nodes, seeds and listed nodes by fixed delays, and every address got a turn in the end. Each ranking had a fault that it made slow. Now:

- While any address is sound, only sound ones get requests. The checks bring the others back.
- When none is, the seeds and those that answered lately get them, the latest first.
- A success or a passed check makes an address sound, and neither waits for a description of the cluster.
- The first silence of a sound node has all nodes checked. So a lost zone costs a read about 3 s, and not 1 + 2 + 4 + 8.
- After two silences the nodes have been checked, so a read's third try gets all the time that is left.

Giving suspects a late turn was weighed: during a takeover the sound nodes refuse quickly, so the paused primary would get a try of 2, 4 and 8 s in each round. Pinging beside every slow read, as for large bodies, would take a thread for each try in Python.

## Across promotions and recoveries

The three puppets ran against real regions of two nodes, and a group of three. One partition only.

| event | what all three did |
| --- | --- |
| Two planned promotions, under sales | 612 sales with no failure, and each read had its own. One client knew the source, one the follower and one both. |
| A forced promotion | The old client got `unavailable`, as the manual says. A new one repeated a kept key with its first answer, got the unknown outcome for a lost one, and `write_lost` once for a lost token. |
| A forced recovery from an old disk | While the cluster waited, a repeat got the unknown outcome. Afterwards the same client reported `write_lost` once, and read and wrote within 0.1 s. |
