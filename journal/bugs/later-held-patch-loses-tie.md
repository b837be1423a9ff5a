# later-held-patch-loses-tie

**Found by** the model that fixed [`held-patch-loses-tie`](held-patch-loses-tie.md).

**How it showed.** Two patches of one version came in two polls, before their put. The listing got the first one's stock.

**Cause.** The sink broke ties with `or_equal`, which counts only while the listing exists.

**Fix.** A held field keeps its origin like any other. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`, in which half of the patched listings are put last.
