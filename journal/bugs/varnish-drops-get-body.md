# Through Varnish, a GET lost its body and answered another question

**Found by** the second clients tester, a model. `GET /v1/search` with a filter in its body returned the whole catalogue.

**Cause.** Varnish drops the body of a GET, and the node took one, so a client worked until a Varnish was put in front.

**Fix.** A GET or HEAD with a body is refused everywhere, so that no working client has one. Through Varnish, every GET that takes arguments is refused too, unless Varnish or the client vouches for it.

The first fix refused only a search with no parameter, and so missed a GET with both. Nothing narrower is right: Python's `GET /x?a` reached a bare socket through Varnish with the same headers whether or not it had had a body.
curl's leaves a `Content-Type` behind, but many clients send that with no body. `X-Varnish` is an exact mark, so no direct client is refused.

**Tests.** `ProxiedTest.aGetWithABodyIsRefusedEvenWithNoProxy` and `aGetWhoseBodyVarnishMayHaveDroppedIsRefused`, which failed before. Two tests of `ReadsTest` sent such bodies, and expect the refusal. The tester's script holds.

**Cost.** A program that sent such a body must use POST or parameters. Through Varnish a GET needs `Tessera-Proxy-Safe: bodies`, which the Java client, the dashboard and the manual's VCL send.
