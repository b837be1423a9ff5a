# One file, one authority

The aim was that one command secures a cluster, and that nothing about it has to be renewed, reissued for a new host, or kept in step
with a clock. Certificates that expire are a common way for a healthy cluster to stop.

## Who is a member?

| option | why not |
| --- | --- |
| A certificate for each node, signed ahead | Adding a machine needs the authority's key and a signing step. ZooKeeper would check names by reverse look-up. |
| One certificate with a list of hosts, given to `secrets create` | The list is wrong as soon as a node is added. |
| **Every member holds the authority, and shows its certificate** | Chosen. A node cannot be shut out alone. But any node can become primary and holds every listing, so there was little to separate. |

Clients do need names, since `curl` checks them. Each node has the authority's key, so it signs its own certificate when it starts, for the
names that it was given. That certificate is marked for servers only, and a test shows that a peer refuses it.

The API keys stand in the file as they are. Hashing them would protect nothing beside the authority's key, and the operator's commands could
no longer take their key from `--secrets`. Roles are ordered and not a set, since the contract speaks of "too low a role".

Rotation is by polling the file each second. A watch on the directory misses the symbolic-link swaps of mounted secrets, and a signal needs a
step on each machine. The keys come before the PEM blocks so that a copy cut short never parses: with the keys last, it would have read as
a revocation. A certificate and its key are two files that cannot change at once, so a node shakes hands with itself in memory before it
shows a new pair to anyone.

## ZooKeeper

It reads the secrets file itself as key store and trust store, so no copy of the key is written anywhere.

The first cluster never came up. `ssl.hostnameVerification=false` has no effect on ZooKeeper 3.9's client under Netty 4.2, which now checks
names by default. Netty has a system property for that, but it would have switched the check off for every client in the process. The client
is given a ready `SSLContext` instead, which it accepts only by class name (`MemberContext`). That also spares each of our short-lived
sessions the reading of PEM.

On an existing ensemble TLS is not enough, since its other clients are let in too. There the entries get an ACL for our certificate's subject.

## BoringSSL or the JDK?

Three clusters ran side by side on a machine with a load of 20 to 70, changing cores each round, at 10,000 updates/s and 3,000 searches/s.

| | plain | BoringSSL | JDK |
| --- | --- | --- | --- |
| primary, cores | 0.447, 0.399, 0.447 | 0.487, 0.472, 0.505 | 0.510, 0.441, 0.501 |
| replica, cores | 0.441, 0.390, 0.461 | 0.500, 0.419, 0.507 | 0.476, 0.455, 0.509 |
| CPU seconds to ship a GB | 0.87, 0.89, 0.73 | 1.12, 1.30, 1.08 | 1.68, 1.87, 1.58 |

On small messages the two cannot be told apart in this noise. On bulk the JDK's cost over plain is three times BoringSSL's, and a relay ships
every merged byte to several children. So `netty-tcnative` is in, for 6 MB of jars. `-Dio.netty.handler.ssl.noOpenSsl=true` gives the JDK's.

## Under faults

One run of 18 faults with secrets on, on the same busy machine, had no violation and an exact end state. Writes resumed 0.66 s after the primary
was killed, 2.2 s after it was paused, and 2.1 s after it was cut off.

## Web pages

`Origin` already kept pages from writing. Reads were still open to DNS rebinding, where the browser takes the node for the page's own site and
sends no `Origin`. `Sec-Fetch-Site` does not help, as browsers send it only to HTTPS and localhost. So a loopback node without secrets checks
`Host`. With secrets neither check is made: a browser never adds a bearer key by itself.
