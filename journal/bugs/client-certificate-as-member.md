# Any certificate that the authority had signed passed as a member's

**Found by** the guards tester, a model.

**How it showed.** A listener with a load balancer's certificate took a dead standby's port, and nodes sent it frames. A certificate signed with `openssl`'s defaults was let in at the peer and coordinator ports.

**Cause.** Members show the authority's own certificate, but the trust was an ordinary trust store, which takes all that it has signed. Only the extended key usage kept a node's own certificate out, and only as a client.

**Fix.** `MemberTrust` takes that one certificate. Both ends of the peer links use it, and ZooKeeper gets it through a supplied context, for its client, quorum and vote ports.
I had expected to need an authentication provider for ZooKeeper's server; its source shows that 3.9.6 takes a supplied context there too.

**Test.** `PeerNetworkTest.withTlsOnlyMembersAreHeardOrToldAnything` has such a listener, and fails on the old code.

**Cost.** None. Every release shows the same certificate, so mixed clusters are not affected.
