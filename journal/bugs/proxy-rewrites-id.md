# Behind a path prefix, a request for one listing acted on another

**Fixed** at the second attempt, in the last section. The first missed a proxy that leaves no mark.

**Found by** reading the manual, and shown by the clients tester, a model. Through nginx with a prefix, a GET, PUT or DELETE of `a%2F..%2F1` acted on the listing `1`.

**Cause.** nginx decodes and tidies the path. The node refused only a path that still had a slash, and this one has none left.

**Fix.** No path can show that it was not rewritten, so a node refuses every `/v1/listings/{id}` that bears a proxy's mark, and names `?id=`. The Java client knows the id that it meant, and vouches for the paths that it uses. The files in `deploy/` pass paths untouched.

**Tests.** `ProxiedTest`, `ProxyIT.whatItsDefaultsMakeUnsafeIsRefused`, and `ShippedProxiesIT.itPassesLargeBatchesLongUrlsAndOddIds`. Two tests of `ProxyIT` use the safe forms.

**Cost.** Ordinary ids in paths are refused too behind a proxy that leaves a mark, until it sends `Tessera-Proxy-Safe: paths`.

**What is left, and why.** nginx with `proxy_http_version 1.1` [has no mark that a direct client lacks](proxy-repeats-write.md). With `proxy_set_header Connection ""` as well, the head is byte for byte a direct
client's, and the path is the other listing's. Refusing to store such ids would not help, since a `DELETE` of one that does not exist is rewritten all the same.

## The fix: say the id twice

`proxy-rewrites-id`. A proxy rewrites the path, but neither the query nor the body.

| option | verdict |
| --- | --- |
| Remove `/v1/listings/{id}` | Safe, and breaks every program that reads a listing by an ordinary id. Not built. |
| Refuse a path if a listing exists whose id would be tidied into it | Needs an index of such ids, and misses the put that creates one. Not built. |
| **A write names its id in the body or the query too** | A rewritten path then disagrees. Chosen. |

A `GET` by path stays. One for an id that a proxy would tidy is refused with no proxy in the way too, so a program meets the rule while it is being written.
nginx leaves the slashes of a tidied path decoded. So a bare slash is refused, since `shop/1` may have been `shop//1`, while `shop%2F1` has provably come through whole.

**What is left.** Behind a tidying proxy, a `GET` of `a%2F..%2F1` against the manual still arrives as a `GET` of `1`. The answer has that listing's own id. With `?id=` beside it, it is refused.

**Other refusals.** `X-Forwarded-For` and its kin say only that there was a proxy, which is true of most deployments. They no longer refuse anything. An export is refused on the signs of the harm that was shown: HTTP/1.0, in the request or in `Via`, and Varnish.
A chunked batch is refused only through Varnish. A hop over HTTP/1.0 that a later proxy hides is no longer caught by that proxy's `X-Forwarded-For`; there, as behind one with no mark, the `done` line tells.

**Tests.** `ProxyIT.noWriteIsTurnedToAnotherListingByAnNginxThatLeavesNoMark`, and the tables in `ProxiedTest`.

The `GET` has [an entry of its own](proxy-rewrites-get.md).
