# After a blip, every read took 7 s for good

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** The client's one seed was silent, and its own link was down for 8 s. From then on reads took 7.1 s and writes 14.2 s. With `discover` off, a silent seed of two cost half of all reads 1 s. Ten silent nodes of twelve failed a read, and so did any search of over 8 s.

**Cause.** Only a refresh made a node ready, and it first had to get a description, which it asked of the seed until its time ran out. A success proved nothing.

**Fix.** A node is sound once it has served a request or passed a check, and checks run side by side whether or not a description comes. See [the design](../one-suite-for-clients.md#choosing-a-node).

**Test.** `ClientRoutingIT`: `soItIsAfterTheClientsOwnLinkWasDown`, `aSeedThatNeverAnswersIsLeftAlone`, `theLossOfMostNodesAtOnceFailsNoRead` and `aSearchMayTakeOverHalfOfTheTimeout` failed for both clients. The tester's script now times 0.0 s.

**Cost.** The first silence of a sound node has every node checked once.
