# One lost segment made `recover` delete all the others

**Found by** the operator's-tools tester, a model. A segment of 15% of the bytes was removed on all three nodes. `recover` reported success, and none of 26,000 listings was left. The manual's rescue
did not work either, because a node ignored the file under the name that it has in a backup. The status meanwhile showed 0 B free.

**Cause.** A store could be whole or be reset. A forced recovery reset the node that it was sent to, and every damaged node reset itself on seeing the forced claim.

**Fix.** `recover` is refused, and names each lost piece with its size and what it held. With `--give-up` and those names, the node replays its checkpoint and log without them (`Salvage`), and switches
to the result in one step, as it does to a copy. Other damage that it meets on the way is first asked of the peers. A node also takes in a backup's file, while it runs.

The result gets a new epoch and a history of one term. So no other node's log continues it, even that of a node which returns with the segment, and every old token gets `write_lost`. The tester proposed
a record that drops the segment. That needs a new format, and a node that cannot open its checkpoint could not replay up to it anyway.

A damaged node gives up its log only once the forced epoch has been opened on another log, and not at the claim, which may yet fail.

**Tests.** `SalvageTest`: a missing segment, a rotten one with later changes, a second file that only a peer has, and a backup's file. They use the new option, so they cannot run on the old code, on
which the tester's script showed the loss.

**Cost.** The salvage runs on the node's loop, as a start does. Each further piece that is lost everywhere may take another `recover`, since recovery stops at the first.

**Left.** The versions of the lost listings stay, so a feed must send them with newer ones. A lost checkpoint, or a log file that it rests on, still empties that node.
