# `recover` failed when its node found damage that a peer could mend

**Found by** seeds 7004507 and 7010239 of `cluster` on `23236df0`, the only failures among 12,000: "the takeover was given up, and the log of n1 says why; try again". Neither run showed a loss or a wrong answer.

**Cause.** After its forced claim the node found an old file of its own damaged, while a standby was catching up. It stood aside for a repair, which ended the takeover. The request went on only if it had already salvaged a log, so the operator had to repeat it.

**Fix.** The request calls the roll again, up to eight times. That waits for the repair, and makes every check of a new request, with the same names to give up. It also asks again whether the operator still waits.

**Test.** `RepairTest.aForcedRecoveryOutlastsDamageThatItsNodeFindsAfterTheClaim`.

**Not chosen.** Letting the simulated operator try again would have eased the rule that a refusal changes nothing.

## It came back

The request looked every 25 ms for whether its node stood aside. After other changes the repair in that test took 8 ms, and fell between two looks. It now also compares the count of reported damage with that at its claim.
