# Deployment

This page sets up three machines, `h1`, `h2` and `h3`, each with a coordinator and a node. That is the smallest cluster that survives
the loss of a machine. Further machines run only a node. For one machine, use [`cluster up`](commands.md#a-cluster-on-one-machine).

Each needs Linux, a JDK 25 and a local disk. Clocks need not agree.

| port | of | open to |
| --- | --- | --- |
| 7400 | a node: HTTPS | clients, operators, Prometheus |
| 7401 | a node: the log and copies | other nodes |
| 7500 | a coordinator | nodes, other coordinators, and wherever `init` runs |
| 7501, 7502 | a coordinator | other coordinators |

## 1. Install

In a checkout, `bin/release` builds the archive and prints its path. It holds `bin/tessera`, the jars, these pages and `deploy/`, and
needs no Maven. On every machine, as root:

    mkdir -p /opt/tessera /etc/tessera
    tar -xzf tessera-*.tar.gz -C /opt/tessera --strip-components=1
    ln -s /opt/tessera/bin/tessera /usr/local/bin/tessera
    useradd --system --no-create-home --shell /usr/sbin/nologin tessera

## 2. Make the secrets

Once, on `h1`:

    tessera secrets create /etc/tessera/secrets

Copy [that file](security.md) to the same place on the others. Then on every machine:

    chown root:tessera /etc/tessera/secrets
    chmod 640 /etc/tessera/secrets

## 3. Start the servers

The order is free: each waits for what it needs.

### With systemd

On every machine:

    cp /opt/tessera/deploy/*.service /etc/systemd/system/
    cp /opt/tessera/deploy/tessera.env /etc/tessera/

In `/etc/tessera/tessera.env`, put your three host names, and this machine's `--id`, `--name`, `--zone`, `--http` and `--peer`. A new
ensemble's first start needs `--new`, and no later start may have it, so it is passed this once and kept in no file:

    systemctl daemon-reload
    systemctl set-environment TESSERA_FIRST_START=--new
    systemctl enable --now tessera-coordinator tessera-node
    systemctl unset-environment TESSERA_FIRST_START

The data is in `/var/lib/tessera`, and the logs are in `journalctl -u tessera-node -u tessera-coordinator`.

### Without systemd

These are the units' commands for `h1`. They stay in the foreground and log to standard error. Run them under a supervisor that starts
them again when they exit, without `--new`, and that allows 40 s after SIGTERM.

    tessera coordinator --id 1 --ensemble h1:7500,h2:7500,h3:7500 --data /var/lib/tessera/coordinator \
        --secrets /etc/tessera/secrets --new

    tessera node --name h1 --zone a --http h1:7400 --peer h1:7401 --data /var/lib/tessera/node \
        --coordinators h1:7500,h2:7500,h3:7500 --secrets /etc/tessera/secrets

A server listens on the address that its name has on its own machine. Debian and Ubuntu map a machine's own name to 127.0.1.1 in
`/etc/hosts`: remove that line, or use addresses in place of names.

### In containers

Where a command cannot change after its first start, leave `--new` out. Once all three coordinators run, do this once in each, as by `kubectl exec`, with its `--data`:

```sh
touch $DATA/new
```

An empty coordinator takes that file for `--new`, and one with data ignores it. Both remove it. Let no start-up script make it.

Give `--transient` to the nodes that come and go with the load, so that they need no `tessera remove`.

## 4. Create the cluster

Once, from any of the machines, with your [schema and limits](commands.md#init) if you have them:

    tessera init --coordinators h1:7500,h2:7500,h3:7500 --secrets /etc/tessera/secrets

Then wait until every node serves and the primary could be lost:

    $ tessera status --to h1:7400 --secrets /etc/tessera/secrets --wait 2m
    ...
    Epoch 1: primary h1, can fail over
      could lose any one node, or any one zone
      h1  primary  h1:7400  serving
      h2  standby  h2:7400  serving
      h3  standby  h3:7400  serving

## 5. Connect clients

A client gets the authority's certificate and one [key](security.md#roles), and never the secrets file:

    tessera secrets ca /etc/tessera/secrets > ca.pem
    tessera secrets key /etc/tessera/secrets write > write.key

    curl --cacert ca.pem -H "Authorization: Bearer $(cat write.key)" https://h1:7400/v1/writes \
        -d '{"put": {"id": "a1", "title": "Red steel kettle", "price": 19.99}}'
    tessera search red kettle --to h2:7400 --ca ca.pem --key-file write.key

Any node takes any request. The [Java client](client.md) finds the others by itself. Other clients go through a load balancer that
checks `/health/ready`; give each node the balancer's name as `--tls-name`, and a `--drain-delay` as long as its checks take to
notice. Have it choose the node with the fewest requests in hand (HAProxy's `leastconn`), since [round robin overloads the slower
machines](../runs/performance-0.2.0.md#thirteen-machines). Next, [import](files.md) the catalogue, and set up [monitoring](monitoring.md) and [backups](backup.md).

## Behind a proxy

Use `deploy/nginx.conf` or `deploy/haproxy.cfg`, with your hosts' names in it. Neither repeats a write that a node has seen. When a node dies or stalls, its requests get 502 or 504, which like a timeout
leave the outcome open, and the client [repeats them](api.md#repeating-a-write). Both open a new connection for each change, so that a proxy which has stood still passes on that a client has left.

Any proxy may deliver a write late, and HAProxy without `option abortonclose` hides that its client has left. So a client [settles](api.md#settling-a-write) a write that it gives up, or gives it
[a deadline](api.md#late-requests) or a version. The API [has no write](api.md#one-listing) that a proxy's repeat or rewritten path can spoil, but do not have a proxy repeat a `POST` or `PATCH`.
nginx refuses a body over 1 MiB unless it has `client_max_body_size 32m`.

Varnish and HTTP/1.0 can spoil a few more requests, so a node refuses these if it sees `X-Varnish`, or HTTP/1.0 in the request line or in `Via`.

| word | refused | because the proxy may | safe form |
| --- | --- | --- | --- |
| `exports` | `POST /v1/export`, through either | End a cut answer cleanly, if any hop speaks HTTP/1.0, as nginx does without `proxy_http_version 1.1`. A node cannot see every such hop. | Require the `done` line, and send the header below. |
| `bodies` | A `GET` of a search, a listing or the configuration, through Varnish | Have dropped its body. | `POST /v1/search` or `/v1/gets` |
| `uploads` | A batch in chunks, through Varnish | End a cut body cleanly. | A `Content-Length` |
| `departures` | Any write or change, through Varnish | Hide that its client has left, and deliver it after later ones. | [A deadline](api.md#late-requests) |

A proxy or a client that rules a harm out says so with its word, as in `Tessera-Proxy-Safe: exports`. The Java client does. Varnish is safe with:

    sub vcl_recv {
        set req.http.Tessera-Proxy-Safe = "exports, bodies, uploads, departures";
        return (pipe);
    }

## Memory

A node's heap starts at an eighth of the machine's memory (3 GiB at most) and may grow to a quarter. Most of the rest may hold [the index](memory.md). To change that, set
`TESSERA_JAVA_OPTS=-Xmx8g` in the node's environment (`systemctl edit tessera-node`), and add `--index-memory` to its options.

## Running it

| to | do |
| --- | --- |
| Add a node | Install it, copy the secrets, and start it with a new name and an empty directory. It copies the index, and then serves. |
| Remove a node | Stop it, and run `tessera remove NAME`. Until then it is listed as missing, and alerts. |
| Serve another region | Give its nodes one `--zone` of their own, and keep three nodes or more near each other. The cluster [finds that it is far](replication.md#far-zones). Keep the coordinators with the near nodes. |
| Replace a node's disk | Start it on an empty directory. Never restore one from a disk image. |
| Replace a coordinator's disk | Start it on an empty directory, [without `--new`](commands.md#coordinator). |
| Change a limit, add a field, or change one | [`tessera set`, `tessera schema add`, `tessera reindex`](commands.md#operating) |
| Rotate a key or a certificate | [Change the file](security.md#rotating-a-key). Nothing restarts. |
| Act on `waiting for` | [When the cluster waits](replication.md#when-the-cluster-waits) |

### A rolling restart

On each machine in turn:

    systemctl stop tessera-node
    systemctl restart tessera-coordinator
    systemctl start tessera-node
    tessera status --to h1:7400 --secrets /etc/tessera/secrets --wait 10m    # this machine's own address

On SIGTERM a node [drains](replication.md#stopping-a-node), and a primary hands over first, so it stops before its coordinator. No request through the Java client fails.
`--wait` returns once that node is ready, leaders can commit, `can_fail_over` is true and the next coordinator can be spared, so do not go on if it fails.

An upgrade is the same, with the new release put in place between the stop and the start:

    systemctl stop tessera-node
    systemctl stop tessera-coordinator
    rm -rf /opt/tessera.old    # what the upgrade before this one left
    mv /opt/tessera /opt/tessera.old && mkdir /opt/tessera
    tar -xzf tessera-*.tar.gz -C /opt/tessera --strip-components=1
    systemctl start tessera-coordinator tessera-node

Until the last node is upgraded, [any of them can go back](replication.md#rolling-out-a-release).

## On an existing ZooKeeper ensemble

Run no `tessera coordinator`, and give the ensemble's client addresses as `--coordinators` to `init` and to every node. Tessera keeps a
few small znodes under `/tessera`, so an ensemble holds one cluster. With secrets the ensemble must speak TLS, and `init` and the nodes
also take [`--coordinator-ca`](security.md#an-existing-zookeeper-ensemble).

The ensemble must be ZooKeeper 3.5 or later. Tessera must be allowed to read, write, create and delete at and under `/tessera`; if it may not
add to `/`, create that znode for it. It asks each server `srvr`, so keep that in `4lw.commands.whitelist`, or they are shown as down. When ZooKeeper refuses a request, `init` fails and a node logs an error, with the znode and the cause.
