# Small things in HTTP

**Found by** the guards tester, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| A writer that shut its sending side got no answer. | Netty closed the connection at the end of its input. | A connection with a change in hand stays open until that is answered. Any other closes as before. |
| A `GET` with `Sec-WebSocket-Key1` and `-Key2` took eight bytes of the next request. | Netty gives that old handshake a length. | The first of those headers is dropped as it is read. |
| A node without secrets served the dashboard and `/openapi.yaml` to a foreign `Host`. | All that needs no key was excepted. | Only health checks are. |

A server cannot tell a client that has shut its sending side from one that has left, whose write [must not be applied](late-request-applied.md). So such a write gets 503, which says why, unless it had already been started;
then it gets its outcome. The tester's script wants 200 and so cannot hold. In a copy that prints the answers, 20 of 20 got 503 and none was applied.

**Tests.** Those of `OddClientsTest` failed before.

**Cost.** None.
