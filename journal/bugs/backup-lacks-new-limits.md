# A backup from a replica that lagged had the old limits

**Found by** the model tester of the operator's tools, in 2 runs of 2. A replica on a slow link waited for a merge's file. `set --keep-deletes 72h` succeeded, a backup began 8 s later, and its restore had 24 hours.

**Cause.** `HeldBackups.start` waited with a `fresh` read, which compares seqs, and a change of the limits takes none. Nor does a remembered refusal, or the start or the cancelling of a re-index.

**Fix.** The answer to `AskLatest` also names the end of the primary's committed log. A backup waits for that, and so does `GET /v1/config` with `fresh` or a token.
Searches do not: a fresh one would then be refused whenever its node waited for a merge's file, which changes no answer.

**Tests.** `FreshnessTest.aBackupHasAChangeOfTheLimitsThatNoBatchHasFollowed` and `onlyAReaderOfTheConfigurationWaitsForAChangeThatTakesNoSeq` fail without the wait.
In the tester's script the slow replica now answers `too_stale` and no backup is made. The script counts that as "could not run", since it expected one.

**Cost.** A replica that is over 5 s behind only in merges gives no backup. A read of the configuration with a token takes a round trip to the primary, and is refused while there is none. The wire format stays 2: the member is optional,
and below a node of an earlier release the wait is for the seq alone. The same tester showed that, and its script is a test of `mixed-releases-differ`. Refusing every backup below such a node would stop them for the whole upgrade.
