# A cut export looked whole

**Partly fixed:** a command that is killed outright leaves its pipe unmarked.

**Found by** the clients tester, a model. Through nginx in front of a relay, HAProxy or Varnish, a killed node's export ended with 200 and a clean last chunk. And `tessera export` that failed before its first listing left an empty, valid standard output.

**Cause.** nginx speaks HTTP/1.0 to its upstream, where a stream ends with its connection. The node signals a cut by a reset, which the next hop turns into a plain close. The command opened its output only after it had connected.

**Fix.** A node refuses an export that bears a proxy's mark, unless the proxy or the client vouches for it. Refusing HTTP/1.0 alone is not enough, since Varnish speaks 1.1 to the node whatever it was spoken to. The Java client vouches, as it requires the `done` line.
The command opens its output first, so every failure spoils a pipe, and so does a mistyped option.

**What is left.** A command that is killed outright cannot mark its pipe. Python's lenient `csv` reader takes the mark for a row.

**Tests.** `ProxiedTest`, `ShippedProxiesIT.anExportWhoseNodeIsKilledFails`, and `FilesIT.aPipeIsSpoiltByAFailureBeforeTheFirstListing`. The tests of exports over HTTP/1.0 send the header. The first script takes the refusal for an export that ended cleanly; a copy that looks at the status holds, through a relay and through Varnish.

**Cost.** Other clients' exports through such a proxy need `Tessera-Proxy-Safe: exports`.
