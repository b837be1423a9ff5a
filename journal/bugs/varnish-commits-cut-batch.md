# Through Varnish, the first part of a cut batch was committed

**Found by** the second clients tester, a model. A sender died in the middle of a chunked batch. Its deletes were applied and its puts were not, and the repeat got `key_reused`.

**Cause.** Varnish sends the last chunk even when its client's body has failed, and any whole number of lines is a valid batch.

**Fix.** A node refuses a chunked batch that bears a proxy's mark, and asks for a `Content-Length`. A single listing's body needs no such rule, since half of it is not JSON.

**Test.** `ProxiedTest.aBatchOfUnknownLengthIsRefused`.

**Cost.** Behind a proxy that passes cuts on, streaming a batch needs `Tessera-Proxy-Safe: uploads`.
