# Behind nginx, a `GET` by path gives another listing

**Open, with no fix on the node.** Found by a model tester. `known-issues/run proxy-rewrites-get` shows it.

**How it shows.** Behind an nginx with a path prefix, `GET /search/v1/listings/a%2F..%2F1` answers 200 with the listing `1`.

**Cause.** nginx decodes and tidies the path before it passes it on. The node reads `GET /v1/listings/1`, and with `proxy_set_header Connection ""` the head is a direct client's, byte for byte.

**Why no rule helps.** `GET /v1/listings/1` must give the listing `1`, and the two requests are the same bytes. What could differ is only the index, so these were weighed, and not built:

| option | why not |
| --- | --- |
| Refuse the path `1` while some id that tidies to `1` is stored | The `GET` of an `a/../1` that is not stored still gives `1` in place of 404. And any seller could end the reads of another's listing by storing such an id. |
| Refuse to store such ids | The same wrong answer remains, and stored listings could no longer be updated. |

The manual sends such ids by `?id=`, a node refuses them in a path that arrives whole, and the answer carries the listing's own id. [Writes are safe](proxy-rewrites-id.md#the-fix-say-the-id-twice).
