# Of two held patches with one version, the first won

**Found by** a model that tested the sink.

**How it showed.** With `operation=patch` and `version.field`, two patches of one version came before their put, and the listing got the first one's stock.

**Cause.** `or_equal` holds only while the listing exists.

**Fix.** A batch's patches of one new version go last first, so the last needs to win no tie. A review found that a patch that loses in just some fields is not stale, and got no dead letter. So the sink now reads back every patched listing.

**Test.** `KafkaVersionsIT.aPatchThatFindsNoListingGetsADeadLetter`, `TiesTest`.

**Cost, and what is left.** With both settings, one read for each 500 patches, which was not timed. A patch that ties with one held since an earlier batch still loses, and its dead letter names the cure.
Only the cluster can mend that, by letting `or_equal` count for held fields.
