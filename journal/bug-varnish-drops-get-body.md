# Through Varnish, a GET lost its body and answered another question

**Partly fixed:** a GET that has both parameters and a body still loses the body.

**Found by** the second clients tester, a model. `GET /v1/search` with a filter in its body returned the whole catalogue.

**Cause.** Varnish drops the body of a GET, and the node took one, so a client worked until a Varnish was put in front.

**Fix.** A GET or HEAD with a body is refused everywhere, so that no working client has one. A search with no parameter that comes through Varnish is refused too.

**What is left.** A node cannot see that a body was dropped. A client that sends both parameters and a body, and has only ever met Varnish, still loses the body.

**Test.** `ProxiedTest.aGetWithABodyIsRefusedEvenWithNoProxy`. Two tests of `ReadsTest` sent such bodies, and expect the refusal.

**Cost.** A program that sent such a body must use POST or parameters.
