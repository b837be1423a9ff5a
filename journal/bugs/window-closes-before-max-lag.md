# Writes stopped before a lost partition trailed by the lag limit

**Found by** a model that tested real processes.

**How it showed.** With `--max-lag 10m` and a partition down, all writes were refused after 4,095 batches, or after 8 changes of a limit.

**Cause.** Two fixed counts bounded the rounds that the primary keeps for a partition. They could not simply rise: each state had its own copy of the list, and a builder that returned got all the rounds in one message.

**Fix.** `RoundWindow` bounds their bytes, at 32 MiB. It gives half of that out evenly over the lag limit, so rounds become fewer and larger before the room ends. States share one array, by `RoundList`.
A builder gets 512 rounds at a time, and no proposal until it is that close.

**Test.** Two cases of `AbsentPartitionTest` failed without it, one at batch 4,096. `RoundWindowTest` has the pacing. The tester's script passed.

**Cost.** After 16,384 rounds, another comes once in each 16,384th of the lag limit: 37 ms at 10 minutes. Past a limit of about 18 hours that is over 4 s, and some batches are refused between rounds.
Each change of the configuration counts all the synonyms, so dozens with large ones can still use the room up. Until the formats have risen, the counts are an eighth.
