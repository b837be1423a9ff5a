# Every message names the node that it is for

## The problem

An envelope named its cluster and its sender. Whoever accepted the connection took itself for the receiver.
A model tester swapped two nodes' addresses, and got [a torn batch](bugs/builder-takes-other-partitions-lines.md) and [nodes that never rejoined](bugs/link-sticks-to-wrong-node.md).
Going through the other messages gave two more victims. A backup filed one partition's image under another's number, and `status` took one group's survey for another's.

## The rule

An envelope has an `Addressee`: a name, an advertised address and a group. A connection for asks names one in its first frame. `AddresseeCheck` compares those three and the cluster before anything else
reads the message, so the rule covers the kinds that are added later too. On a mismatch the connection ends, and the next one looks the name up anew.

| part | what it tells apart |
| --- | --- |
| name | Two nodes that took each other's ports. |
| address | A node and a copy of its disk, which has its name, when the name server mixes them up. |
| group | A node from itself, after it was removed, emptied and placed elsewhere. |
| cluster | A staging cluster with the same names. A node that has joined none passes, since it may be about to. |

## Options

| option | verdict |
| --- | --- |
| Name the run (`incarnation`) too | No. Polls and fences go to a listed run so that its successor answers. That is how a restart is noticed without the coordinators. |
| A handshake before the first message | No. 0.4.0 would not answer it, so it would need a timeout or the formats' gate, and it adds a round trip to a takeover. An unknown component is just ignored by 0.4.0, so two upgraded nodes are protected at once. |
| Check in the transport | No. The simulator replaces the transport, and would not run the rule. The price is that a wrong node turns nobody away until its loop runs. |
| Names in the certificates | No. Clusters without secrets need the rule too. |
| Look the name up again while connected | No. It would free a stuck link, but not stop one message from being obeyed. A name server with an old cache would also break connections that are right. |
| Refuse by closing | No. A close is the hint that the peer's process has ended, which shortens the wait before a takeover, and here that peer may be well. The receiver sends a byte, and the sender closes. |
| One connection for each address, as before | No. Messages for a node that has left would keep ending the connection to the node that has its address now. |

## Beside 0.4.0

A message of 0.4.0 has no addressee, and is taken. Guessing from its kind would end connections that also carry right messages. What must not go wrong is guarded where it is used:

- A builder drops proposals and lines of another partition.
- A proposal may leave out lines that were sent ahead. If it leaves out all, and has no addressee, it may be another partition's, with fewer batches. A vote on it would take the place of the right one. It is dropped, and the primary's next question shows that, and has it sent whole.
- A backup and a survey check the group of the node that answers, since 0.4.0 answers whatever reaches it.

A builder that still runs 0.4.0 has the bug until it is upgraded: its vote does not say whose lines it judged.

## Cost

About 70 bytes in each envelope. While the primary runs 0.4.0, a round whose lines were all sent before waits for one more question, which comes every 50 ms. Speed was not measured.
