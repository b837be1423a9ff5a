# Mending damage in place

## The problem

Any failed checksum used to cost a node its whole log, and with it its standing as a witness. One simulated seed in 100,000 showed the
price: a primary and a standby each found a flipped byte, both started empty, and the cluster waited for an operator while three other
nodes held the file. The same would follow any power cut that left a bad record on two members of the group.

## What may a damaged node say?

| option | why, or why not |
| --- | --- |
| Go on as before while the file is fetched | A standby would acknowledge a log that it cannot read, and the primary might drop a sound standby on that word. |
| Report the last record for which it holds every file | Unsafe. It is still the listed incarnation, so its short answer is evidence by itself. `DAMAGED_NODE_ANSWERS_FENCE` shows a short answer losing a committed write. |
| Report its whole log, and let the claimant find that it cannot be read | Safe, we think, but the takeover then stalls with nobody named. |
| **Say nothing until it is mended** | Chosen. An absent node is one that every rule already allows for, so no rule of commit or takeover changed. Afterwards it has every byte that it ever acknowledged, and keeps its ids. |

## How are the bytes replaced?

Swapping in a new file would have meant new mappings, and new manifests for every kept snapshot. But a part or a record never changes, so
the right bytes can be written over the wrong ones where they lie. The copy goes to a scratch file and is verified first, because the
peer's may be the other damaged one. The same code mends a large file, a small part inside a log file and a record.

A whole piece is fetched to mend one byte. Asking only for blocks whose checksums differ would be quicker for a 5 GiB segment. We did
not build it: it needs a second transfer protocol, and the other nodes serve meanwhile.

At start-up a damaged record has no trusted id. It is asked for by position, length and the checksum in its trailer. If the flip is in
the trailer or the frame, 16 bytes a record, nobody has such a record, and the node falls back on giving up its log.

## When is the log given up?

We first thought of a timeout. That destroys the last copy of a write when its other holder is merely rebooting. The rule is now the
takeover's own: give up only if there would be evidence with this node, and every other damaged one, empty. Counting the other damaged
nodes as absent would have left two standbys with useless damage waiting for each other.

## On real processes

Three bytes were overwritten in the same 281 MB segment under a running primary and a standby. The scrub found each, and the two nodes were whole
again 0.44 s and 0.36 s later, over loopback. The primary had stepped down, so there was one takeover; writes could resume 1.5 s after it found the damage.

## What the simulator found

A new fault flips a byte of one file on several nodes at once. In the first 2,500 seeds, 421 repairs kept the log and 69 gave it up.
Two seeds ended with every remaining copy of a key file damaged, each at another byte, after the sound holders had been wiped. So
where two copies differ in up to four places, a node now tries each choice among them against the checksum.

Later seeds showed the new fault itself to be wrong. It spared one node at each strike, but a different one each time, so a storm could
put several flips in every copy, which nothing can mend. It now flips a file once at most on each node, and the case of no sound copy is
a scenario. One of those seeds also found a real bug: a damaged node that was asked to force a recovery gave up its log, and then refused
because it was too far behind. It now names a sound node and keeps its log.

The scrub used to read records that the checkpoint had passed, and recovery verified them on its way through the file. Peers may have
let those go, so they could never be mended. Nothing needs them either, and both now leave them unread.

## Damage that a merge passed on

A merge of idempotency keys checked each entry, but copied the lists of missing ids whole. We had thought that safe, since each list carries its checksum along. That keeps a
wrong answer away, but the output gets a good checksum of its own, and so every node holds the same damage and none can mend it. In cluster seed 4714 a client
retried that batch, and each primary in turn stood aside, found its file sound and came back: 190 epochs in a minute. It took 9,600 seeds to meet it once. Each list is now
checked from the same bytes that are copied.
