# A node of a deposed region that has no primary keeps clients from connecting

**Open. Found by** a model testing the clients, on real processes, twice in two runs.

**How it shows.** The source dies, and its follower is promoted by force. The old region's coordinator and one of its two nodes return. A new Python client with a seed in each region is told that the two "belong to different clusters", although the new region serves. JavaScript did the same. If both old nodes return, they are deposed and the client connects.

**Cause, by reading.** The clients pass over a seed only if its status has `deposed_after_seq`, and a group without a primary never records that.

**Fix to try.** When seeds name two clusters, choose the one that has the other among its ancestors.

**Test.** `known-issues/run lone-old-node-stops-connect`, which is expected to fail.
