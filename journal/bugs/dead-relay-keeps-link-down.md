# A healed link stayed down once its relay had died

**Found by** a tester, a model, with three nodes. The link between the primary and a standby healed as the third node was killed. The standby then passed on no write, and served no fresh read for 40 s.

**Cause.** While a link counted as cut, its node answered even a direct ping by way of the last detour, silent or not. When both ends did so, every pong went to the dead relay, and neither learned that the link was back.
Only another relay, or a restart, could end that.

**The fix.** A direct ping is answered by a detour only while that works, and otherwise directly. Other messages still take a silent detour until the first pong.

**Tests.** `SickLinkTest.aLinkThatHealsIsUsedAgainThoughItsOnlyRelayIsLost` and `aLinkBetweenGroupsThatHealsIsUsedAgainThoughEveryDetourIsCut` fail without it.
On real processes, with the link cut for 8 s, one run each: the standby was not back in 40 s before the fix, and was back in 1.3 s with it.

**Wrong guess.** The trial of a flapping link, `d5f0489a`, was blamed. The fault came with the detours, in `c9ad4411`, and needs no flapping. The tester's script cuts the link only briefly before the kill, and passed in its one rerun without the fix.

**Cost.** If a link is cut one way and its detour carries only small messages, the other end now takes its own direction for cut too, as it does when there is no detour.
