# nginx repeated a PUT, and a deleted listing came back

**Fixed** at the second attempt, in the last section. The first missed a proxy that leaves no mark.

**Found by** the clients tester, a model. A standby was paused with PUTs committed and unanswered, another client deleted those listings, and 60 s later nginx sent the PUTs to another node: 11 of 11 came back.

**Cause.** nginx takes PUT and DELETE for safe to repeat, and by default does so. The manual said that its defaults work.

**Fix.** A node refuses a PUT or DELETE that bears a proxy's mark and has no `Idempotency-Key` (`Proxies`). The same goes for the changes of configuration that use those methods, which take no key. `deploy/nginx.conf` and `deploy/haproxy.cfg` repeat no write that a node has seen.
Having nginx add a key and repeat was tried, and [was wrong](nginx-hides-first-try.md).

**What failed: knowing nginx under HTTP/1.1.** It writes `Host` and `Connection: close` ahead of the client's own headers, which none of [the clients that were compared](late-through-haproxy.md) does, so that was taken for a mark.
A model tester then found that PHP's streams and aiohttp write the same, and had their direct PUTs, gets and exports refused. It was undone.

**What is left, and why.** With `proxy_set_header Connection ""` as well, curl's request reached a bare socket as

    DELETE /v1/listings/1?a HTTP/1.1
    Host: 127.0.0.1:7400
    User-Agent: curl/7.88.1
    Accept: */*

which is byte for byte what curl sent to it directly. A repeat is then also the same as a second, intended request, and the first node, being paused, cannot say whether its answer left. So a node could refuse it only by refusing every
`curl -X DELETE`. Guessing from the port in `Host` would refuse clients behind plain port mappings, and miss this one.

**Tests.** `ProxiedTest` failed before. `ProxyIT.whatItsDefaultsMakeUnsafeIsRefused` uses real proxies, and `ShippedProxiesIT` runs both files under TLS through a pause and a death. The first script needs PUTs without a key to pass through nginx, so it cannot run: they are refused.

**Cost.** Such requests through a proxy that does not repeat are refused too, until it sends `Tessera-Proxy-Safe: repeats`. A few more header look-ups for those routes, not measured.

## The fix: offer no form that a repeat can hurt

`proxy-repeats-write`. "A node could refuse it only by refusing every `curl -X DELETE`" was true, and was the fix. The wrong guess was that the interface had to stay.

| option | verdict |
| --- | --- |
| Make every change a `POST` or a `PATCH`, which proxies do not repeat | In a model's trial through nginx, 16 of 16 deleted listings came back with `PUT`, and 0 of 16 with `POST`. But it breaks the programs that already send keys. Not built. |
| Derive a key from the body | A second, intended put of the same listing would be dropped. Not built. |
| Take `Tessera-Clock-Deadline` for the key, so that 0.3.0's commands keep working | A program may reckon one deadline for several requests, and would silently lose one. Not built. |
| **Require a key or a version on every `PUT` and `DELETE`** | Chosen. For the synonyms `if_since` will do. Changes of the configuration [got keys](../settle.md#changes-of-the-configuration) for it. |

No mark is looked at, and `Tessera-Proxy-Safe: repeats` means nothing. `deploy/nginx.conf` still repeats no write, since the second node's 503 [would hide the first try](nginx-hides-first-try.md).

**Cost.** 0.3.0's `Tessera` class writes by `POST` with keys, and is untouched. Its commands that set synonyms or cancel a change of the schema are refused.

**Tests.** `ProxyIT.aPutThatNginxRepeatsRevivesNothing` makes a real nginx repeat a committed put after a delete, with no race. `ProxiedTest` has each form.
