# Host names

## An underscore

Docker Compose makes names such as `shop_node_1`. Nodes reached each other by them, but Java's HTTP client refuses such a URL, with an
unchecked exception. Every client learns every node's address from `/v1/cluster`, so one such node broke clients of all of them.

The losers were reasoned about, not built.

| option | outcome |
| --- | --- |
| The node refuses to start | Clear, but it stops a rolling upgrade of a cluster whose clients are not in Java. |
| The client looks the name up, and puts the address in the URL | The certificate is then checked against an address that DNS chose, which defeats the check. Released clients stay broken. |
| **The node lists its IP address for HTTP** | Ships. The list comes over a verified connection, the node's own certificate names the address, and released clients work too. |

It is wrong where clients see another address for the name than the node does. The one case of that which a node can detect, a name that
stands for loopback on its own machine, is refused. The client also counts an address that it cannot use as that one node's failure,
since nodes of the first release still list their names.

## A node that moves

The JVM remembers an address for 30 s, and the lack of one for 10. In `HostNamesIT` the primary of two nodes comes back at another
address under its old name. From its first answer to the first write took 22.0 s, and takes 3.0 s now that both times are one second
(one run each, on a busy machine).

They are set in code, and not in `bin/jvm.options`. The JDK's own `java.security` sets the second as a security property, which wins over
the system property that a command line can give. The Java client leaves them alone, since the JVM is its user's.
