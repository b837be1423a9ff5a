# Through Varnish, a GET lost its body and answered another question

**Found by** the second clients tester, a model. `GET /v1/search` with a filter in its body returned the whole catalogue.

**Cause.** Varnish drops the body of a GET, and the node took one, so a client worked until a Varnish was put in front.

**Fix.** A GET or HEAD with a body is refused everywhere, so that no working client has one. That is all that a node can do: it cannot see that a body was dropped, and a client that meets Varnish first still gets the wrong answer.

**Test.** `ProxiedTest.aGetWithABodyIsRefusedEvenWithNoProxy`. Two tests of `ReadsTest` sent such bodies, and expect the refusal.

**Cost.** A program that sent such a body must use POST or parameters.
