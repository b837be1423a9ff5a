# Commands

`bin/tessera COMMAND --help` lists a command's options, and `bin/tessera --version` gives the release. Durations read like `500ms`, `5s`, `10m` or `1h`, and sizes
like `256MiB` or `20GiB`.

| command | does |
| --- | --- |
| [`demo`](#demo) | Runs a cluster full of invented listings, until Ctrl-C. |
| [`cluster up`, `cluster down`](#a-cluster-on-one-machine) | Starts and stops a whole cluster on this machine. |
| [`coordinator`, `init`, `node`](#a-cluster-across-machines) | The parts of a cluster across machines. |
| [`secrets`](security.md#the-file) | Makes and changes the file of TLS identity and API keys. |
| [`import`, `export`, `search`](files.md) | Move listings between files and a cluster, and look for some. |
| [`backup`, `restore`](backup.md) | Keep a snapshot outside the cluster, and make a cluster from one. |
| [`status`, `set`, `schema`, `reindex`, `synonyms`, `handover`, `remove`, `recover`](#operating) | Look at a running cluster, change it, or move its primary. |

The script needs a JDK 25, which it looks for in `JAVA_HOME`, on the `PATH` and in the usual places. In a checkout it
also needs Maven, and builds first whenever the sources have changed. It then becomes the JVM, so a server's pid is the
script's. `TESSERA_JAVA_OPTS` adds JVM options, separated by spaces.

A command that fails prints one line and exits with 1, or with 2 if it was misspelt. One that opens an index first prints the JVM's warning about an incubator module. A server logs to standard error,
stops with 0 on SIGTERM or Ctrl-C, and with 70 after an internal error. For stack traces and more detail, set
`TESSERA_JAVA_OPTS=-Dorg.slf4j.simpleLogger.log.tessera=debug`.

## Demo

    bin/tessera demo [--listings 100000] [--partitions P] [--base-port PORT]

Starts three coordinators, a primary and three replicas in a temporary directory, loads the listings, prints `curl`
lines to try and the [dashboard](monitoring.md#the-dashboard)'s address, and keeps sending up to 500 updates a second. The nodes listen from port 7400, or the next free
hundred. Ctrl-C stops every process and removes the directory.

## A cluster on one machine

    bin/tessera cluster up --dir DIR [--replicas N] [--partitions P] [--base-port PORT] [--secrets FILE] [--schema FILE] [limits] [--timeout 3m]
    bin/tessera cluster down --dir DIR

`cluster up` starts three coordinators and N + 1 nodes for each partition on loopback, each a detached process with its log in `DIR/logs`.
N is 2 by default; 1 works, but cannot survive the loss of a node. It returns once every node serves and, with N of 2 or
more, the primary could be lost.

- Run again, it starts whichever of the processes are not running. An option that disagrees with the existing cluster
  is refused.
- It remembers `--secrets`: `cluster.json` has the file's path as `secrets`, and the nodes then speak HTTPS.
- If it fails, it names the process and the reason, and stops all that it started.
- It uses two ports for each node, and nine more. The nodes' HTTP ports come first, from `--base-port`; without it, a free range is chosen and
  kept.
- The nodes' heaps share half of the machine's memory, with 512 MiB to 4 GiB each. `TESSERA_JAVA_OPTS` overrides that.
  It reaches the nodes, and not the coordinators.

`cluster down` stops the processes and keeps their data. It kills any that is still there after 10 s.

`DIR/cluster.json` describes the cluster. Coordinators have the same members as nodes, less `http`.

```json
{"base_port": 7400,
 "coordinators": [{"name": "coordinator-1", "pid": 4101, "data": "/srv/c/coordinator-1", "command": ["..."]}],
 "nodes": [{"name": "node-1", "http": "127.0.0.1:7400", "pid": 4188, "data": "/srv/c/node-1", "command": ["..."]}]}
```

Running a `command` starts that process again. `up` and `down` recognise processes by their command lines, so they find
one started that way, and never signal a stranger that has been given a recorded pid. `up` rewrites the pids.

## A cluster across machines

    bin/tessera coordinator --id N --ensemble H1:P,H2:P,H3:P --data DIR [--new] [--secrets FILE]
    bin/tessera init --coordinators H1:P,H2:P,H3:P [--partitions P] [--schema FILE] [limits] [--secrets FILE]
    bin/tessera node --name NAME --data DIR --coordinators H1:P,H2:P,H3:P --http HOST:PORT --peer HOST:PORT [--secrets FILE]

[Deployment](deployment.md) goes through them in order. The cluster serves once two nodes are running.

Any address other than loopback needs `--secrets`, or else `--insecure`. With that nothing is encrypted or authenticated, so
whoever can reach these ports can read and change everything.

### coordinator

An embedded ZooKeeper server. It listens on its own entry of `--ensemble`, at PORT, PORT + 1 and PORT + 2.

| situation | do |
| --- | --- |
| A new ensemble's first start | Give `--new` to all three. It is refused on a directory that has been used, so keep it out of service files. |
| Any later start | Leave `--new` out. A coordinator may be killed at any moment, even while it rejoins. |
| One member's disk is lost or damaged | Start it on an empty directory, without `--new`. It copies from the other two, and does not vote until it has. Never restore one from a backup. |
| Two or three are lost | Stop the rest, start all three on empty directories with `--new`, and run `init --cluster-id N` with the cluster's schema, limits and `--partitions`. Every node logged the id at its start, as `Joined cluster N`. Then start the nodes, which [write the record again](replication.md#a-lost-record). |

### init

Creates the cluster and prints its id. Repeating it changes nothing, and fails if an option that it is given differs from
what the cluster has. It waits for the coordinators for `--timeout` (30s).

| option | default | meaning |
| --- | --- | --- |
| `--partitions P` | 1 | Divides the listings among so many [groups of nodes](partitions.md). |
| `--schema FILE` | the listing schema | The fields to index. |
| `--max-lag` | 5s | A node that is further behind refuses reads. |
| `--pin-lease` | 15s | How long a snapshot stays readable after its last use. |
| `--max-pin-age` | 5m | The longest that a reader may hold an old snapshot. |
| `--max-pinned-bytes` | `auto`: half of the space that live data and the [headroom](formats/store.md#a-full-disk) leave free | The most that old snapshots may hold on a node. `cluster up` divides the default among its nodes. |
| `--keep-deletes` | 24h | How long a deleted listing keeps its versions, once `set --version-unit` has said that they are times. Otherwise it does until `set --version-floor` [passes them](versions.md#the-version-floor). |

### node

| option | default | meaning |
| --- | --- | --- |
| `--name` | | Up to 64 letters, digits, `.`, `-` and `_`. If two running nodes share one, the later is registered, and the earlier logs an error until one of them stops. Until then `status` cannot see the earlier, and does not count on it for a failover. |
| `--data` | | Its directory, which only one process can use at a time. |
| `--coordinators` | | All of them. |
| `--http` | 127.0.0.1:7400 | Where it listens for clients. |
| `--peer` | 127.0.0.1:7401 | Where it listens for other nodes. |
| `--advertise HOST` | the hosts above | The host at which others reach those two ports. Needed with `0.0.0.0`. |
| `--advertise-peer HOST:PORT` | | Where other nodes reach it, if that is through a proxy or NAT. |
| `--drain-delay` | 1s | How long it goes on taking requests after SIGTERM has made it unready: the time that your load balancer needs to notice. Up to 15s. See [Stopping a node](replication.md#stopping-a-node). |
| `--transient` | | On SIGTERM it leaves the cluster's list, as by `tessera remove`. It stays if it is killed, or if no other node can take its place in the group. |
| `--slow-request` | 250ms | A search that takes this long is [logged](monitoring.md#slow-requests). |
| `--index-memory` | about 7/8 of the memory that the heap leaves | For [the whole index](memory.md), stored listings included. What does not fit stays on the disk. |
| `--partition` | where it was, or is needed most | Its [partition](partitions.md#placing-nodes), from 0, or `primary`. |
| `--zone` | none | Standbys are chosen outside the primary's zone, and in two zones if possible, but not in [far ones](replication.md#far-zones). To survive the loss of any zone, keep two near nodes outside each. |
| `--tls-cert`, `--tls-key`, `--tls-name` | signed by the cluster | [The certificate that clients see](security.md#the-certificate-that-clients-see). |
| `--coordinator-ca`, `--coordinator-identity` | | TLS to [an existing ZooKeeper ensemble](security.md#an-existing-zookeeper-ensemble). `init` takes them too. |

A host that moves is found a second after its name follows. While lookups fail, a running server keeps the last addresses. Java's HTTP
client cannot use a name with an underscore. A node on such a host gives clients its IP address instead, and `--to` needs that too.

The heap is the JVM's default, a quarter of the machine's memory. It never shrinks. The index lives outside it, within `--index-memory`:
see [Memory](memory.md). Nodes that share a machine must each be given their share, as `cluster up` does.

## Operating

Each takes `--to HOST:PORT`, the HTTP address of any node, and for a cluster with secrets [a key](security.md#clients).

| command | does |
| --- | --- |
| `status [--json] [--wait DURATION]` | Shows that node's snapshot, lag and disk use, then each node's role and trouble, when a missing one was last heard, any coordinator that is down, and why the cluster cannot fail over. `--wait` first waits until that node is ready, the cluster can fail over, and the coordinators are all up or could lose one, or exits with 1. |
| `set [limits] [--no-wait]` | Changes the [limits](#init) that it is given while the cluster serves, and waits until [a lower `--max-lag`](replication.md#changing-the-configuration) is in force. With none it shows them. |
| `schema add NAME --type TYPE [--places N] [--language CODE] [--searched] [--headline] [--no-wait]` | [Adds a field](schema.md#adding-a-field), and waits until it can be queried. Safe to repeat; the work goes on if the command is stopped. |
| `reindex [--schema FILE] [--analysis N] [--no-wait]` | [Re-indexes](schema.md#re-indexing) for changed fields or the newest analysis, and waits until that is in force. Safe to repeat. |
| `schema show`, `schema cancel` | Prints the schema as a schema file, and how far any change is; gives up a re-index and the fields that are still being added. |
| `synonyms show`, `synonyms set FILE` | Prints or replaces the [synonyms](matching.md#synonyms). The file is the JSON list of rules. |
| `handover [--successor NAME]` | Has the primary pass its role to a standby. |
| `remove NAME` | Stops listing a node that has been stopped for good. |
| `recover --accept-data-loss [--give-up NAME,...]` | Goes on without the nodes that the cluster is waiting for. Read [When the cluster waits](replication.md#when-the-cluster-waits) first. |
| `recover --accept-data-loss --new-cluster --nodes NAME,...` | Goes on with those nodes as [a new cluster](replication.md#a-new-cluster), when the old group cannot be fenced. |

`set` takes times of at least 500ms, and a `--max-pinned-bytes` of at least 1MiB or `auto`. Merges go on under any such limit, and
one that retires more than the limit expires the pins before it, so keep it above a quarter of the index. The coordinators keep the limits and schema that the cluster was
created with, and those are what `init` and `cluster up` compare their options with.

## For developers

`bin/test` checks the formatting, compiles with Error Prone and NullAway, and runs every test. Its arguments go to Maven:
`bin/test -pl store -am`. `.ci/run` first installs what is missing.

A system property `tessera.tuning.NAME` sets that component of `tessera.store.config.Tuning` in a node. None changes an answer.

    TESSERA_JAVA_OPTS='-Dtessera.tuning.mergeWidth=4 -Dtessera.tuning.flushInterval=5ms' bin/tessera cluster up --dir DIR
