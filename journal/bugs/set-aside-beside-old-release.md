# In mid-upgrade, a damaged node that has set its log aside stalls the takeover

**Found by** a model tester of the fix that keeps last copies, in two runs of two. It was new with that fix, and lost no write.

**How it showed.** Of two nodes, one ran 0.4.0. Both restarted, and the upgraded one had damage that no peer could repair. There was no primary until `recover` was sent to the old node.

**Cause.** A log that is set aside counts as an empty one once another log goes as far. 0.4.0 does not know that rule, and waited. The damaged node saw enough evidence, so it did not go back to its log, and it cannot claim.

**Fix.** The damaged node applies the rule for the old one. It already polls the others each second. To a sound node of 0.4.0 whose log goes as far, it reports and answers a fence as an empty node.
Answering every old node so would let one with a shorter log pass the last copy.

**Tests.** `DamageInMidUpgradeIT` has the tester's steps. Its script gave no primary in 45 s before the fix, and served after it. `LastCopyTest.butNotIfThatLacksAWrite` fails under `SET_ASIDE_IS_EMPTY_TO_ANY_OLD_NODE`.

**Cost.** Such an old node's status shows no trouble for the damaged one. It does not make seq jump, as this release would after a lost disk.
