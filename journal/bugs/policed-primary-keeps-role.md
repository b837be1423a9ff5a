# A primary whose link drops most large packets keeps its role

**Open.** Found by a model in [the last check of 0.6.0](../final-check-of-0.6.0.md#slow-nodes), on real processes. It costs time, and no write or answer.

**How it shows.** With one partition of five nodes, the primary's link drops what is over 100 KB a second, which is less than its writes need. Packets have up to 64 KB, as on loopback.
In five tries of five, 54% to 80% of the writes of 30 s failed, and 12% to 37% of the `fresh` reads. Acks were back after 18 s and 20 s in two, and not within 20 s in the others. No search failed.
The manual has a leader that loses *all* its large packets replaced within about 15 s, and a slow one within about 10 s.

With packets of 1,500 bytes it was replaced, and acks were back after 5 s and 10 s. With three partitions and large packets they were back after 6 s, and after 14 s for a builder. Each of those is one try.

**Cause, by the logs.** `LinkHandovers` asks for a planned handover, whose successor must first catch up over that link. One to four such handovers fail, and each holds the writes for 1 to 5 s.
Meanwhile the few packets that pass keep the standbys changing about every second, and the primary logs that it "cannot commit, nor be replaced just now".

**Not tried.** `Succession.giveWayTo` follows a handover that has not drained in 2 s with `TakeOver`. `LinkHandovers` could do so too, but a takeover needs a quorum of a group that is changing. That needs the simulator's proof, and its links have no such fault that the tester knows of.

**A wrong guess.** After the first try and the two with small packets, the tester put it down to the rig. Four more tries with large packets all showed it.

`known-issues/policed_primary_keeps_role.py` failed as expected on `75a96814`: 125 of the 250 writes that were sent 15 to 20 s into its two faults failed. Its `--control` has the options of the tries with small packets, and has not itself been run.
