# A second circle became the centre of a sort

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** With a further `near` under `$and`, hits came in order of their distance from that one, and nothing said so.

**Cause.** The last circle that the request required was taken.

**Fix.** A sort, a ramp or a list of candidates is refused if the member that gives its centre has two. `filter` still goes before `scope`, as the manual says, which leaves a way to ask for two circles.

**Test.** `PlacesTest.distancesHaveOneCentre`.

**Cost.** A request that relied on the last circle now gets 400.
