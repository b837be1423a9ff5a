# Security

One file secures a cluster. With it, every connection is TLS, nodes and coordinators let in only each other, and
clients need an API key.

    bin/tessera secrets create /etc/tessera/secrets
    bin/tessera cluster up --dir /tmp/shop --base-port 7400 --secrets /etc/tessera/secrets

    bin/tessera secrets ca /etc/tessera/secrets > ca.pem
    KEY=$(bin/tessera secrets key /etc/tessera/secrets search)
    curl --cacert ca.pem -H "Authorization: Bearer $KEY" 'https://localhost:7400/v1/search?q=kettle'

[Across machines](deployment.md), copy the file to each, and give `--secrets FILE` to every `coordinator`,
`init` and `node`. Without it a server listens only on loopback, unless it is given `--insecure`.

## The file

It holds the cluster's certificate authority, with its private key, and one line `key NAME ROLE KEY` for each API key.
**Whoever reads it can do anything**, so clients get `ca.pem` and one key, and never the file. It is created with mode 600, and
refused if every user can read or write it. A group may.

| `tessera secrets ...` | does |
| --- | --- |
| `create FILE` | Makes a new authority, and keys named `search`, `export`, `write` and `admin`. It never replaces a file. |
| `ca FILE` | Prints the certificate that clients trust. |
| `list FILE` | Prints each key's name, role and limits. |
| `key FILE NAME` | Prints one key. No other command prints a secret. |
| `add FILE NAME --role ROLE` | Adds a key, perhaps [with limits](#keys-for-browsers). |
| `revoke FILE NAME` | Removes one. |

Command lines and `cluster.json` hold the file's path only. Logs give keys' names, and never a key or a line of the file.

## Roles

A client sends `Authorization: Bearer KEY`. Each role includes those above it.

| role | allows |
| --- | --- |
| no key | `/health/live`, `/health/ready` and `OPTIONS /`, `/openapi.yaml`, and the dashboard's own files, which hold no data |
| `search` | searches, gets, the schema and configuration, status and metrics |
| `export` | exports and backups |
| `write` | writes |
| `admin` | handover, removing a node, forced recovery, and changes of configuration |

A missing or unknown key gets 401 `unauthorized`, and too low a role 403 `forbidden`. Either is answered before the body is
read, and closes the connection.

### Keys for browsers

```sh
tessera secrets add secrets web --role search --origin $ORIGIN --rate 500 --scope '{"stock": {"gt": 0}}' \
  --fields title,description,brand,category,tags,price,popularity
tessera secrets key secrets web
```
```js
const answer = await fetch(`${node}/v1/search?q=zither`, {headers: {Authorization: `Bearer ${key}`}});
const {hits} = await answer.json();
```

| option | the key |
| --- | --- |
| `--scope` | Is answered as if only [the listings that pass this filter](search.md#a-country-or-a-shop) existed. |
| `--fields` | Gets only these and `id`. A search that names another, as in a filter, sort or facet, gets 400. They must include the rank field, which every order shows, and for `q` every searched field. |
| `--origin` | Works in the pages of this origin, such as `https://shop.example`, and of no other. Repeat it for several. Any program can still use the key. |
| `--rate` | Gets 429 beyond so many requests a second on one node. A key of any role may have one. |

A key with any of the first three can use only `/v1/search` and `/v1/searches`. To get one listing, filter by `id`. In Java, use a `NodeClient`.
Its answers still give the snapshot's number, and so the rate of writes. Add such keys only once every server runs 0.4.0, since earlier ones refuse the file.

### Rotating a key

Every node reads its file again each second, and logs the keys' names when they change. Nothing restarts.

    bin/tessera secrets add secrets shop-2027 --role search    # then copy the file to every node
    bin/tessera secrets key secrets shop-2027                  # give it to the clients
    bin/tessera secrets revoke secrets search                  # then copy the file again

A revoked key fails from its next request, on an open connection too. An export that is streaming is cut, with `unauthorized` in its error line. While a
file is damaged or half copied, the node keeps the keys that it had, and logs a warning.

## Clients

| client | key | trust |
| --- | --- | --- |
| `tessera` commands that take `--to` | `--key-file FILE`, or the variable `TESSERA_KEY` | `--ca FILE`; otherwise what the JVM trusts |
| the same, for an operator | `--secrets FILE` gives its admin key | and its authority, unless there is a `--ca` |
| Java | `Credentials.of(key, Path.of("ca.pem"))` | or `of(key)`, or `of(key, sslContext)` |
| Prometheus | `authorization: {credentials_file: ...}` | `scheme: https` and `tls_config: {ca_file: ...}` |
| `tessera-bench soak`, `faults`, `overload`, `run` | `--secrets FILE` | the same |

A client that has a key always speaks `https`. One that speaks plain HTTP to a node with secrets gets a 400 that says so.

### The certificate that clients see

A node takes TLS 1.3 and 1.2. By default it signs its own certificate with the authority, at its start and then daily. That names
`localhost`, the hosts of `--http` and `--advertise`, and the addresses on which the node listens.

| option of `node` | |
| --- | --- |
| `--tls-name HOST,...` | Adds names, such as a load balancer's. |
| `--tls-cert FILE --tls-key FILE` | Shows your own certificate instead: a PEM chain, and its unencrypted PEM key of type RSA, P-256 or P-384. It must name the host that the node advertises, if clients find nodes through `/v1/cluster`. |

Your files are read again each second. A renewed pair is used for new connections as soon as the key matches the certificate.

## Between servers

Nodes and Tessera's own coordinators use TLS 1.3 on all their ports, and each end must prove that it holds the authority's key.
Host names and clocks play no part. No other certificate is accepted there, at either end, whoever signed it.
Nodes and coordinators read the authority once, as they start.

### An existing ZooKeeper ensemble

The ensemble needs a `secureClientPort`. Add the output of `tessera secrets ca` to its `ssl.trustStore`, and tell `init` and each
`node` who signed the ensemble's certificates:

    bin/tessera node ... --coordinators zk1:2281,zk2:2281,zk3:2281 --secrets secrets --coordinator-ca zk-ca.pem

Those certificates must name the hosts in `--coordinators`. If the ensemble takes only clients that your own authority has signed, add
`--coordinator-identity FILE`, with a certificate and its PKCS #8 key in PEM. Use the same subject on every node: `/tessera` is
created with an ACL for that subject alone, so the ensemble's other clients can neither read nor change it. The first node with secrets
closes a `/tessera` that was created without them, or warns if it lacks the admin right there. To turn secrets off, or to change that subject, set the ACL with ZooKeeper's own tools.

To replace the authority:

1. Add the new one to the ensemble's trust store.
2. Stop every node, and start them with the new secrets. Each has noted in its directory by which subject the ensemble knew it, so they pass `/tessera` on to the new authority.
   They wait while a node of the old one is registered. An earlier release makes no such note, so upgrade first.
3. Remove the old one from the trust store. Until then it can get in, since the ensemble lets any authority that it trusts sign for any subject.

## Without secrets

A browser on the operator's machine can reach loopback, so a node without secrets refuses these with 403 `forbidden`:

- A write or an admin request whose `Origin` is not the node itself, called by address or as `localhost`.
- If it listens on loopback, any request but a health check whose `Host` is not an address, `localhost` or the host of `--http`. That
  stops a site which points its own name at 127.0.0.1. A proxy in front of such a node must send one of those as `Host`.

## What it costs

| | without secrets | with |
| --- | --- | --- |
| searches a second, flat out on 4 cores | 28.4k (29.3k 22.1k 28.4k) | 25.7k (20.0k 25.7k 26.5k) |
| their p99 with 64 in flight, ms | 7.9 (7.7 9.4 7.9) | 9.1 (10.2 9.1 8.1) |
| the primary's cores, at 10,000 updates/s | 1.12 (1.12 1.22 1.09) | 1.19 (1.28 1.04 1.19) |
| acknowledgement p99, ms | 33 (33 81 32) | 35 (50 35 31) |
| shipping a GB between nodes, in CPU seconds at both ends together | 0.87 | 1.12 |

TLS and keys together cost about a tenth of the searches, and 6% of the primary's CPU. Runs of one kind differ by more than that. The first
four rows are the median and three runs of the command below, with and without `--secrets`, on the machine and commit of the
[search benchmarks](../runs/search-benchmarks.md#the-runs). The last is from 1 MB messages over loopback, on a busy machine. Connections were kept open, so
handshakes are not counted. Encryption is BoringSSL's on x86-64 and ARM64, and otherwise the JDK's, which the
[journal](../security.md) compares with it.

    bin/tessera-bench run --workload reference --updates 10000 --searches max --warm-up 25s --duration 25s --secrets FILE

## What is not covered

- Data on disk and in backups is not encrypted.
- Members are trusted alike: any node, and any coordinator, holds the whole file.
- Turning secrets on or off, or replacing the authority, takes a stop of the whole cluster. The data stays. With `cluster up`, run
  `cluster down` and then `cluster up --secrets FILE`.
- Anyone who can reach the port can take up its [connections](limits.md).
