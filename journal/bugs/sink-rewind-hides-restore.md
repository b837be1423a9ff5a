# A rewind after a restore hid what the restore had lost

**Found by** a model working as a tester, in 2 runs of 2.

**How it showed.** The backup was of offset 100 and the sink at 200. After the restore the operator set the offset to 140. The task ran on, and 40 of 100 listings were wrong.

**Cause.** A changed offset was compared with the last that the sink had reached, and not with the last that the cluster still has.

**Fix.** Both that and the rewind ask `Checkpoint.lastHonoured`. So such an offset counts as moved ahead, and the sink goes back.

**Test.** `KafkaRecoveryIT.aRewindThatStopsShortOfTheBackupHidesNoLoss` failed without it.

**Cost.** Up to 32 more reads when an offset has been changed.
