# Behind a path prefix, a request for one listing acted on another

**Partly fixed:** a proxy that leaves no mark is not seen.

**Found by** reading the manual, and shown by the clients tester, a model. Through nginx with a prefix, a GET, PUT or DELETE of `a%2F..%2F1` acted on the listing `1`.

**Cause.** nginx decodes and tidies the path. The node refused only a path that still had a slash, and this one has none left.

**Fix.** No path can show that it was not rewritten, so a node refuses every `/v1/listings/{id}` that bears a proxy's mark, and names `?id=`. The Java client knows the id that it meant, and vouches for the paths that it uses. The files in `deploy/` pass paths untouched.

**Tests.** `ProxiedTest`, `ProxyIT.whatItsDefaultsMakeUnsafeIsRefused`, and `ShippedProxiesIT.itPassesLargeBatchesLongUrlsAndOddIds`. Two tests of `ProxyIT` use the safe forms.

**Cost.** Ordinary ids in paths are refused too behind a proxy that leaves a mark, until it sends `Tessera-Proxy-Safe: paths`.

**What is left, and why.** nginx with `proxy_http_version 1.1` [has no mark that a direct client lacks](bug-proxy-repeats-write.md). With `proxy_set_header Connection ""` as well, the head is byte for byte a direct
client's, and the path is the other listing's. Refusing to store such ids would not help, since a `DELETE` of one that does not exist is rewritten all the same.
