# A second `Content-Encoding` header was ignored

**Found by** a model tester, as a lead.

**Cause.** `Demands` read only the first line of that name, so `identity` hid a `gzip` after it.

**Fix.** Every line must say `identity`. The other headers that change a request's meaning were already tested for presence, or read in full.

**Test.** `ProxiedTest.aSecondContentEncodingIsNotIgnored` failed before. **Cost.** None.
