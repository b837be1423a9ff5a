# A replay gave records higher versions

**Found by** a model that tested the sink.

**How it showed.** One record was stamped just over five minutes ahead. A later replay revived 50 of 50 other listings that had been deleted over HTTP.

**Cause.** `VersionClock` ignored a timestamp that was far ahead of the worker's clock, and took it the second time.

**Fix.** The worker's clock is out of it. Only a timestamp after the year 2200 is ignored.

**Test.** `KafkaTopicIT.aFastClockDropsNoMovedKeyAndRevivesNothingInAReplay`.

**Cost.** A fast record raises its partition as far as the broker lets it, an hour by default. [The search for moved keys](../kafka-moved-keys.md) covers that hour.
