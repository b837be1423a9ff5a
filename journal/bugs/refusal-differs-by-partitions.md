# The refusal of a write by filter named another listing with partitions

**Found by** a model that compared clusters of 0.4.0. `AnyPartitionsTest` had an exception for it.

**Cause.** The first selected listing to fail was named. That depends on partitions, on merges, and on which job ends first.

**Fix.** After a failure the other selected listings are still judged, though nothing is made of them. One order picks the refusal within a job, among jobs and among partitions.
Naming no listing would have been simpler, but the name is what a seller needs.

**Test.** `AnyPartitionsTest` has lost its exception, and has `aRefusalNamesTheSameOfManySelectedListings`. Both fail without the fix. The script holds.

**Cost.** A refused write by filter may take as long to judge as one that is applied.

**Left.** A limit of size or work still ends the judging where it is met.
