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

## A second look, for 0.7.0

A bare socket stood in for the node. A direct `GET /v1/listings/1`, and a `GET` of `a%2F..%2F1` through nginx with a prefix, both arrived as these bytes:

    GET /v1/listings/1 HTTP/1.1
    Host: 127.0.0.1:24001
    Accept-Encoding: identity

So a node can only answer both or refuse both. To refuse both is to want the id twice, as writes do. That ends the manual's plainest request, and every `get` of the Java clients up to 0.6.0, which run beside a new node in an upgrade.
A setting for it would protect only those who know of the danger, and they can use `?id=` today. Neither was built. Our three clients and both files in `deploy/` are not affected.
