# An old cluster of another layout could be forced past its healthy heir

**Found by** a model that tested [the fix for second followers](forced-follower-beats-healthy-heir.md), on real processes, twice in two runs.

**How it showed.** After a move, a forced promotion reached the old cluster while the heir's primary was paused for 3 s. The old cluster took over with none of the writes since the move, and deposed the heir.

**Cause.** It looked for the heir's primary only at the request's first instant. And the new rule passed over a cluster's own source, though a relaying cluster copies nothing of that.

**Fix.** A relaying cluster counts its heir as one whose writes a force gives up, so that must be named. Even then it refuses at any moment at which the heir's primary answers.

**Test.** A scenario of `OtherLayoutTest` in four layouts, with a weakening.
