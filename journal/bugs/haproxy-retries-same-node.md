# Behind our HAProxy file, each retry of a search met the node that had refused it

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** With one replica cut off, 12 to 19 of 40 searches with a token were refused five times in a row. Neither proxy's file knew `/v1/suggest` for a read, so each keystroke opened a TLS connection (`proxies-reconnect-for-suggest`).

**Cause.** The backend hashes `q`, so a retry lands where the first try did.

**Fix.** Both files send a read that gets 503 to another node, and list `/v1/suggest`. nginx counts such a retry as a failure of the node, so it uses a third upstream in which none counts. That cannot help with a paused node or a 429, which HAProxy 2.6 cannot retry, so all three clients mark a retry with `Tessera-Retry`, and HAProxy does not hash those. Both files also wait six minutes for an export's reader, which was a lead and has no test.

**Test.** `ShippedProxiesIT.aReadThatIsRefusedIsTriedAtAnotherNode` and `butNotItsRetries`. `ClientRoutingIT.aBalancerIsAskedAgain…` failed for all three clients. In the tester's scripts 0 of 40 searches fail, and 300 suggestions open 21 and 4 connections.

**Cost.** A read that every node refuses is asked four times, each with its `wait_ms`.
