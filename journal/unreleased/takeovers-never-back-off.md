# Live leaders are replaced again and again on a starved machine

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

**Open.** Found by a model checking the cluster under faults, with some 20 JVMs on 4 cores of a machine at load 90.

**How it showed.** Two nodes each of two groups were killed, and writes stopped for 34 s. The first guess was that the 1.5 s of silence never backs off. The logs say less than that:

| seconds after the kills | what happened |
| --- | --- |
| 3 | Both takeovers were done. |
| 3 to 16 | The survivors stood still for seconds at a time, and syncs took up to 1.9 s. Nobody was replaced, and nothing was acknowledged. |
| 17 and 25 | Two live primaries were replaced. A primary with a standby was back after 6 and 3 s. |
| 28 | The first of the killed nodes had started again. |

Another stop of 14 s in the same run had one such episode in each of two groups. Why the nodes stood still was not found.

**Why there is no back-off.** One that starts once a replaced leader has proved alive could have saved only the last takeover, 3 s of the 34.
And nobody can tell a starved leader from one that is paused or cut off, so it would delay the takeover that the manual promises after 1.5 s. It was not built.
