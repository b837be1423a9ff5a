# restored-partitions-say-write-lost

**Found by** a model, testing the fixes of recovery.

**How it showed.** Seq had once jumped, and a backup was restored into partitions. That cluster took its own new seqs for given up: an expired cursor got `write_lost`, and `take --keep` never pruned. A new cluster that tore the forced term did the same.

**Cause.** Any term of rounds whose epoch had leapt was taken to begin with a jump. But only a primary's first round jumps, and a restore or an alignment opens a term with no round.

**Fix.** Those two are known by what comes before them: seqs with no term, or torn ones. They pass no seqs. Nothing stored changes, so existing clusters are mended too.

**Tests.** `GivenUpSeqsTest`. Both of the tester's scripts hold.
