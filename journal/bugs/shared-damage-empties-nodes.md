# shared-damage-empties-nodes

**The problem.** A model, working as a tester, overwrote the same 64 bytes of one segment on all three nodes. One or two of them
gave up their logs, which left one copy of the catalogue. A sound file put into such a node's directory was not taken.

**The cause.** A damaged node asks every peer for the piece. If none gives a sound copy, it gives up its log once the peers that
are not in trouble are evidence by themselves. It judged that by opinions from *before* the round. A peer whose scrub had not yet
come to the file counted as sound, although it had just sent a damaged copy.

**The options.**

| option | verdict |
| --- | --- |
| Count a peer that sent a damaged copy as emptied, and ask for the opinions again after the round | Taken. The second poll covers a peer that could not read its copy: it answers "I have none", and stands aside a moment later. |
| Also tell the peer to examine its copy | Not built. It needs a new message, and would only stop the cluster sooner. The peer never serves an unverified byte, and its scrub finds the damage. |
| Count every spoiled copy | No. A copy is also spoiled when this node has no room, and such a node would then never start over. |
| Copy the whole state first, and switch only then | It would make the question needless, but it needs room for two indexes, and a store that cannot be opened can install nothing. |

**Two more of the kind,** found by reading the manual's "A node that starts with a damaged checkpoint gives up its log at once".

1. Such a node asked nobody. Three of them emptied the cluster, and deleted the files that an operator could have mended.
   It now lacks a piece named `checkpoint`, which no peer has, and goes the same way as any other damaged node.
2. My first test of that passed without the fix, because the log still began at record 1. With a longer log it failed in a way
   that I had not guessed. An old log file outlives its checkpoint while a small segment lies in it. Recovery passed over the damaged
   checkpoint at record 118, replayed that file's ten records, took the hole after them for lost records, and went on from record 10.
   A hole before a checkpoint that is not sound now stops recovery, with every file in place.

**Tests.** `RepairTest.theFirstToFindDamageThatAllShareKeepsItsLog`, `nodesThatAllStartWithADamagedCheckpointKeepTheirLogs` and
`anOperatorCanGiveUpLogsThatAllLackTheirCheckpoint` each failed before its fix. `SharedDamageIT` is the tester's case on real processes.

**Too careful.** A later fix keeps a damaged log whenever the coordinators' record names no group, since that record may have gone back.
Seed 2527 then found two nodes that could never begin: the first claimant's second record was damaged before any group was listed.
A log that has only the two records with which every log begins holds no write, and is given up there too.

**Too bold.** My first version of that exception counted the records by their frames. A model that reviewed it damaged record 2 and the frame of record 3 on
every node, under a record that had gone back, and all three gave up logs full of writes. The synced marks and a search for sound records behind the frames must now agree.
