# In a failover, a relay of the second level could hear from too many nodes

**Found by** `LargeClusterTest.thePrimaryIsCutOff`, once other changes had moved its timing. One of 160 nodes had 53 callers, where the test allows 50. Of 12 seeds, only the test's own failed.

**Cause.** A second-level node is probed by its children, nephews and grandchildren, in each of the trees that a failover passes through. It was also anybody's random fallback.

**Fix.** The fallbacks are drawn from the other levels.

**Test.** That one, unchanged. All 12 seeds pass. **Cost.** None seen.
