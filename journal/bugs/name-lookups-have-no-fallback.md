# While the name servers failed, nothing took over

**Found by** a tester, a model, with name servers that failed or were silent. Writes through an idle standby got `outcome_unknown`, and nothing took over in 75 s. With only the first of two silent, a takeover took 20 s.

**Cause.** An address was kept for a second, so that a host that moves is followed. Idle links and nearly all calls to the coordinators connect anew, and so needed a name server.

**Fix.** `RememberingResolver` stands behind every lookup of a node or coordinator, so ZooKeeper's are covered too. It asks the system each time, and gives the last answer if that fails or takes over 50 ms. A late answer still replaces it.
`NamePrefetcher` looks up all coordinators and registered nodes ahead, since a takeover calls hosts that the node may never have called.

Another server may have got a remembered address. Each user of one has a guard:

| user | guard |
| --- | --- |
| Messages and asks | They [name their addressee](../naming-the-addressee.md). 0.4.0 does not check that, so no remembered address is dialled until the formats have risen. |
| Calls to the coordinators | `EnsembleCheck`: a session must find `/tessera` with the zxid and time of creation last seen, or be at an address that the name servers give now. The second lets an operator replace a lost ensemble. |
| The coordinators' `up` | A server at a remembered address must pass that check, and counts under one name only. |
| `recover`'s probe | It takes a refusal for a stopped node, so it uses no remembered address. |
| Other commands | They remember nothing. |
| Coordinators among themselves | None is added. ZooKeeper already kept a member's last address when a lookup failed. |

**The first try,** `a420a740`, was held back for two faults.

- Its test failed. It used `jdk.net.hosts.file`, under which the JDK loads no resolver provider, so the fix never ran. The test now mounts its own `/etc/hosts`.
- A dead coordinator whose address another had got was shown as up, since the answer to `srvr` names no server. Nor did anything keep a node from registering with another ensemble there.

**Options that lost.**

- `networkaddress.cache.stale.ttl` covers failures, but the caller that refreshes an entry waits for a server that hangs.
- Forgetting a name that is reported not to exist. Java gives only the C library's text, which depends on the locale and on `nsswitch.conf`. So a deleted name acts as its last IP address would.

**Tests.** `FailedLookupsIT` and `RememberingResolverTest`. The tester's script now passes.

**Cost.** Each node looks up every other at least every 5 minutes. If name servers take over 50 ms, a move is followed one lookup later. Each call to the coordinators makes one more read.

**Left.** A process that starts while they are down knows no address, not even its own. A JVM that is given `jdk.net.hosts.file` remembers nothing.
