# Opening the formats of 0.7.0

Five fixes were begun at once, so log 7, wire 6, segment 7, analysis 7 and backup 5 were declared first, with nothing in them, [as for 0.5.0](formats-of-0.5.0.md). The fixtures of 0.6.0 were frozen from its own build.

**Only 0.6.0 may run beside this release.** `PeerGate` refuses an older node, and `Formats.PREVIOUS`, the simulator's rollouts and the two tests of upgrades moved on with it. A tenth of the seeds roll out, and those may now have vectors.

**The gates of log 6 stay.** A cluster of 0.5.0 that is stopped and started on this release keeps its formats for a minute, as does its restored backup. Their tests now name `Formats.OF_FIFTH_RELEASE`.
To rise at once, as a log older than 0.4.0's does, would let those gates go. But a rise from log 5 on takes a seq, which with partitions only a round may do. That was not tried.

**The checker had one notion for two things.** "The formats were earlier" meant both that a rise takes a seq, and that no filter was remembered before it. From 0.6.0 only the first holds, so a history now has its first log format.

**What the opening missed.**

- The built-in schema names its analysis as text, and stayed at 6. Three tests found that within half an hour.
- A node of 0.5.0 still answers a watch, with a shorter reply. It used to be taken for the previous release, and now counts as unknown.
- A source's formats rose while its follower ran 0.6.0, since this is the first upgrade from a release with followers. [A tester found it](bugs/upgrade-strands-follower.md).

**Not done.** The fixtures of 0.6.0 have no vectors, remembered filters or follower. Some code and comments that only a running 0.5.0 needed are still there, such as `HealthPolicy.paceOf` and `DottedNames`.
