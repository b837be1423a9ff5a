# A round was known only by its number

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0.

**How it showed.** A primary died with a batch that reached no standby. After its successor was lost too, `recover` succeeded on its log. A repeat of the batch got 200, no partition applied it, and the cluster stopped.

**Cause.** The partitions had the successor's empty round under the number of the dropped one, and only numbers were compared.

**Fix.** `RoundsEnd` has the epoch too. `RoundHistory.has` compares number, epoch and seq, for recoveries, takeovers and every report of a builder. The epoch is what tells two rounds apart that take no seq.

**Tests.** `OldPrimaryTest.aRoundThatTakesNoSeqIsToldFromAnotherOfItsNumber`, with a weakening.

**Cost.** A few bytes in each report. A node of 0.4.0 sends no epoch, and is compared by number until it is upgraded.
