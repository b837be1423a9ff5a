# A takeover polled under a group that had just grown

Cluster seed 8868 cut the power of the primary and a standby 14 ms after a fourth member was listed. Nothing was committed within 3 s. Nothing was lost.

The survivors still knew the group of three, for which they were too few. So the first poll failed, doubled its patience to 700 ms, and read the record again.
The next poll began before that read came back, and was thrown away when it ended. The third waited 700 ms more for the dead nodes.

Now, if that read shows other standbys in the same epoch, the node drops the poll under way and starts again with the first patience. This changes only when a node claims, not what it needs.
A script of the same loss took 3.18 to 3.25 s to claim in five of eight worlds, and now takes 2.2 to 2.3 s in all.

Resetting the patience at every change of the roster was not tried. Rival claims change it too, and on slow links that could keep every poll too short.
