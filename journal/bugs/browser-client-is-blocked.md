# A browser blocked every request of the JavaScript client

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** With a key for browsers, Chromium refused the search at its preflight.

**Cause.** The client sent `Tessera-Proxy-Safe` with everything, and the node's CORS answer does not allow it.

**Fix.** That header goes only with exports and GETs. The node allows `Tessera-Cluster` and `Tessera-Retry`, which the client now sends with searches.

**Test.** `BrowserKeysIT` loads the built client in Chromium. It was not run on the old package; the tester's script showed the bug there, and holds now.

**Cost.** A node of 0.6.0 still blocks the client from its second request on.
