# While the name servers failed, nothing took over

**Found by** a tester, a model, with name servers that failed or were silent. Writes through an idle standby got `outcome_unknown`, and nothing took over in 75 s. With only the first of two silent, a takeover took 20 s.

**Cause.** An address was kept for a second, so that a host that moves is followed. Idle links and nearly all calls to the coordinators connect anew, and so needed a name server.

**Fix.** `RememberingResolver` stands behind every lookup of the JVM, so ZooKeeper's are covered too. It asks the system each time, and gives the last answer if that fails or takes over 50 ms. A late answer still replaces it.
`NamePrefetcher` looks up all coordinators and registered nodes ahead, since a takeover calls hosts that the node may never have called.
`recover` takes a refused connection for a stopped node, so its probe uses no remembered address.

**Options that lost.**

- `networkaddress.cache.stale.ttl` covers failures, but the caller that refreshes an entry waits for a server that hangs.
- Forgetting a name that is reported not to exist. Java gives only the C library's text, which depends on the locale and on `nsswitch.conf`. So a deleted name acts as its last IP address would.

**Tests.** `HostNamesIT.aTakeoverNeedsNoNameServer` and `RememberingResolverTest`. The tester's script now passes.

**Cost.** Each node looks up every other at least every 5 minutes. If name servers take over 50 ms, a move is followed one lookup later.

**Left.** A process that starts while they are down knows no address, not even its own.
