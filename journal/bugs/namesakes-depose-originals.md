# Copies of the nodes deposed the running originals

**Found by** the upgrade tester, a model. Both directories of a cluster of two were copied, and later started under the same names. The primary's copy led with its old log, and
both sides lost acknowledged writes.

**Cause.** A takeover asked whoever held a member's name in the registry, and never the claimant's own name. So the copies heard only each other, and passed for the members after a restart.

**Fix.** Polls and fences go to the listed address as well (`Self.displaced`), and answers are matched by address. The true primary then vetoes the takeover, or answers the fence with
its log. A takeover that would rest on restarted nodes also gives a listed address 15 s to answer or refuse, since the originals may only stand still. A namesake elsewhere does not
make the true primary count as unreachable either, which had shortened the silence before a takeover to 0.3 s.

Leaving the name with the earlier node was considered. It would delay every restart at a new address by 15 s, and the copies would still ask only each other.

**Tests.** `StrangersTest.copiesOfTheWholeGroupLeaveTheOriginalsAlone` and `copiesWaitForOriginalsThatStandStill`, which fail under the weakenings `ASK_ONLY_THE_NAMESAKE` and
`NAMESAKE_AT_ONCE`. `aGroupThatHasMovedToOtherAddressesGoesOn` is their control.

**Cost.** A group that comes back at new addresses, with the old ones silent, starts 15 s later.

**Left.** Copies that cannot reach the originals for 15 s are old disks of the whole group, which no node can tell from the real ones.
