# A restored cluster acknowledges a filter and does not remember it

**Found by** a model that tested the operator's tools of 0.6.0.

For a minute after a backup of 0.5.0 was restored, a versioned `delete_where` got 200. A late message then listed a removed variant for good.

**Cause.** Until log format 6, `Versioning.filtersFor` dropped a line's filters in silence.

**Fix.** Such a line gets `unavailable` until the formats rise, which clients repeat. That also covers a cluster that was stopped to upgrade from 0.5.0 or earlier.
Starting a restored cluster at the newest formats would save that minute, but with partitions a rise takes a seq, which only a round may.

**Cost.** Those writes wait for about a minute, once.

**Test.** `DeletedFiltersTest.aFilterThatCannotBeRememberedYetIsRefusedAsRetryable`, which replaces one that asserted the silence.
