# Clients that gave up used up the exports

**Found by** the reviewer of the design, a model.

**How it showed.** About one client in 100 that left a waiting export took one of the node's 64 slots for good.

**Cause.** The slot was taken before `ExportStream` was made, and only a started stream gave it back. Its constructor set a socket option, which throws on a closed socket. The check
for a client that has gone read a flag that Netty's `channelInactive` sets, and that runs as a later task.

**Fix.** That check asks the channel itself. The constructor does nothing that can fail, and `start` gives back the slot and the memory whatever it throws.

**Tests.** `ExportEndingsTest.aClientThatLeavesJustAsItsWaitEndsTakesNoSlot` holds the event loop so that the close and the snapshot arrive in one round; before, the next export got 429.
Every test that uses `ServerFixture` ends by waiting for all slots, turns and budgets to be back at zero. The reviewer's script held through 20,000 clients.

**Cost.** None.
