# A record that the converter failed on vanished

**Found by** a model working as a tester, in 2 runs of 2.

**How it showed.** With `JsonConverter`, `errors.tolerance=all` and no dead-letter topic, the offset of malformed JSON was committed, and nothing reported it.

**Cause.** Connect drops such a record before the sink sees it. The sink failed only for the bad records that reached it.

**Fix.** A task with those settings does not start, and names the two settings that would report.

**Test.** `DeadLettersTest` failed without it.

**Cost.** Such a connector needs one more setting at the upgrade. The tester also saw a value of no bytes delete its listing. Kafka's converter seems to make that a null, which the sink cannot tell from a tombstone.
