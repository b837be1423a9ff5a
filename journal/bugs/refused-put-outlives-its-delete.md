# A late put was refused with a patch, while its delete aged

**Found by** a model that read the cost of [the share for held patches](full-disk-stops-expiry.md). It was shown in a unit test, and no release has it.

**How it showed.** Absent listings hold a quarter of the disk. A batch has a patch of one more, and a late put of a deleted listing. It got `unavailable`, and would until enough had expired. The put's delete could be among that.

**Cause.** Served time must pass then, or the quarter is never freed. It may pass only while puts are taken, and a batch is refused whole.

**Fix.** A batch with a put is not refused for that share.

**Test.** `ExpiringDataTest.aLatePutIsNotRefusedForAPatchInItsBatchWhileItsDeleteAges` failed before.

**Cost.** A feed that mixes puts with patches of absent listings can fill the disk. The time then stands still, which is safe, and the operator must act.

**Left.** A feed that waits on a refused batch of patches delays its own later puts. That was [mended later](refused-batch-holds-up-feed.md).
