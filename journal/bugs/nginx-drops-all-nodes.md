# Behind the shipped nginx, two refused requests failed every client

**Found by** a model tester of recent fixes. One client's `too_stale` made all searches get 502 for 10 s.

**Cause.** `http_503` in `proxy_next_upstream` makes each 503 count against its server, and one failure takes a server out.

**Fix.** `deploy/nginx.conf` leaves it out.

**Test.** `ShippedProxiesIT.oneClientsRefusalsTakeNoNodeOut`, which was not run against the first file.

**Cost.** A lagging node's 503 reaches the client, which tries again.
