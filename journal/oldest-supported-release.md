# Refusing nodes older than 0.3.0

**The problem.** `old-node-rewrites-lost-record`, `old-init-begins-empty-history` and `mixed-releases-differ` each need a node
or command of 0.1.0 or 0.2.0, whose bugs no later release can mend. Running beside those nodes also kept two writers of old formats
alive, and made a dozen members of messages optional. Each such member was a branch that only the upgrade tests took.

**How a node tells.** 0.3.0 must still be accepted, and most of its messages are byte for byte those of 0.2.0.

| option | verdict |
| --- | --- |
| Raise the frame's version | 0.3.0 reads only version 1, so it would be refused too. |
| Require the members that 0.3.0 always sends | Done, since it removes the branches. It is not enough: `Fence`, `Fenced`, `Invite` and `Append` have no such member, and they make a node evidence or a primary. |
| Check at each place that follows or counts a peer | Many places, and the next one would be forgotten. |
| Ask every new run what it reads before heeding it | One place, but a round trip at every first contact, also in a takeover. |
| The same, only for envelopes that do not state their wire format | Taken, as `PeerGate`. Two nodes of this release pay nothing. |

The gate holds a run's first messages until it has answered. Dropping them would be safe, but a dropped `Forward` costs its client ten seconds.

**Old data.** A cluster of an older release stops, and starts on this one with old formats in its log. Its first primary raises them to
those of 0.3.0 in the records that open its epoch. So nothing writes segment 4 or log 1 and 2 any more. It does not raise them to the newest at once, since
a node of 0.3.0 may have been started on the same old data. The readers all stay, and `fixtures/` and `UpgradeIT` cover them.

**Kept on purpose.** A cluster that came straight from 0.1.0 counts `most` within the filters until it is re-indexed. That looked like code for
old nodes, but it keeps the answers of stored data as the manual describes them.

**The upgrade test** asked the product which cursors to excuse, and so kept a third of them on their own node. It now sends every cursor to any node.
Once joined words always matched, it failed: the checker held 0.3.0 to the new rules. The history now says which release each node ran, and only 0.3.0 may answer by the old ones.
A page for the other release's cursor must be right by the rules of both. The cursor may be refused only if the oracle finds a listing with a joined, split or otherwise ended spelling,
or a synonym that 0.3.0 may take otherwise. Over two thirds of the cursors with words that cross must be served. `MixedReleasesTest` plants wrong pages and wrong refusals.

**What is left of `mixed-releases-differ`** is a limit: a node of 0.3.0 has its bugs until it is upgraded. Each of its answers is still of one committed prefix.
