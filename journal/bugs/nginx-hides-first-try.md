# Behind the shipped nginx, a write that was answered "not applied" had been applied

**Found by** a model tester of recent fixes. The primary died with a sale on its way, nginx repeated it elsewhere, and passed on that node's 503. The client sent it again, and the stock fell by two.

**Cause.** The first `deploy/nginx.conf` gave each write a key and repeated it. That applies it once, but a refusal speaks only of its own try, and the client never learns nginx's key.

**Fix.** nginx repeats no write that a node has seen, so the client gets 502 and knows that the outcome is open.

**Test.** `ShippedProxiesIT.throughAPauseAndADeathEachSaleCountsOnce` fails on any repeat that is applied. It passed with the first file too, so only the tester's script shows this fault.

**Cost.** A dead node's requests fail, and on `/v1/listings` so does the first that meets it afterwards.
