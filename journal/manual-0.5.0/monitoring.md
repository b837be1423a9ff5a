# Monitoring

## The dashboard

![The dashboard of a primary, in a cluster of which one node is missing](../../docs/dashboard.png)

Every node serves one at `/`. It shows that node's rates and latencies, segments and pins, and the whole relay tree, in which each
node links to its own. The search box uses [prefixes, typos, most words and sidebar facets](matching.md). Its words, order,
ticks and page are in the address, so a search can be reloaded, shared and gone back to. Several ticks in one facet mean any of them. With
[secrets](security.md) the page asks for a key, and keeps it until the tab closes. It loads nothing from elsewhere.

"Needs attention" appears when a node is missing or in trouble, a coordinator is down, or the cluster cannot fail over, and says why. A missing node
has a button that removes it, which takes the admin key. The badge is red while any partition cannot commit, and the page grey once its node is silent for 3 s.

`GET /v1/storage` is what it draws the segments and pins from:

| member | meaning |
| --- | --- |
| `segments` | The newest snapshot's: `name`, live `listings`, `deleted`, `bytes`, whether it is `loaded` in memory, and on the primary whether it is `merging`. |
| `pins` | The oldest kept snapshot, and other old ones that are being read here: `snapshot`, `age_ms` since it was replaced, the `bytes` that it holds, and its `readers` on this node. |
| `index_memory_bytes`, `index_memory_limit_bytes`, `index_memory_use_bytes` | The process's own memory for the index; `--index-memory`; and [what takes that](memory.md#what-takes-the-memory). |

## Metrics

`GET /metrics` is for Prometheus. [`deploy/alerts.yml`](../../deploy/alerts.yml) has alerts to start from.

| metric | meaning |
| --- | --- |
| `tessera_unmatched_searches_total` | Searches whose total was 0. |
| `tessera_requests_total{route, code}` | The code is `ok`, an error's code, or `client_gone` for a read that was abandoned. The route `ask` is a partition's share of a read that some node gathers. |
| `tessera_request_seconds{route}` | A histogram, from a request's headers to its answer or to an export's end. |
| `tessera_partition` | Its [partition](partitions.md), or -1 in the primary's group. |
| `tessera_role{role}` | 1 for the role that the node has. |
| `tessera_lag_seconds`, `tessera_merges_total` | `lag_ms` in seconds (infinite for `null`), and `merges`. |
| `tessera_written_bytes_total` | Written to the node's files: the log, merged segments and checkpoints. |
| `tessera_second_asks_total` | [Asks](partitions.md#reads) sent to a second node because the first was slow or overloaded. |
| `tessera_peer_received_bytes_total` | Received from other nodes, with framing. |
| `process_cpu_seconds_total`, `tessera_heap_bytes` | The process's CPU time, and the memory that the JVM has taken for its heap. The index is outside it. |
| `tessera_epoch`, `_serving`, `_snapshot`, `_oldest_snapshot`, `_listings`, `_segments`, `_disk_bytes`, `_pinned_bytes`, `_version_bytes`, `_version_floor`, `_free_disk_bytes`, `_short_of_disk` | As in `/v1/status`. |
| `tessera_merge_debt` | On a primary or builder, the segments that merges are behind by. Writes are refused above 64. |
| `tessera_segment_bytes` | The size of the newest snapshot's segments. |
| `tessera_index_memory_bytes`, `tessera_unloaded_segments` | The process's own memory for the index, and how many segments do not fit whole in `--index-memory`. |
| `tessera_index_memory_limit_bytes`, `tessera_index_memory_use_bytes{use}` | That limit, and [what takes it](memory.md#what-takes-the-memory). |
| `tessera_coordinators_reachable` | 1 while a quorum of the coordinators has answered this node within 5 s. |
| `tessera_certificate_expiry_seconds` | With TLS: when the first certificate of the chain that clients are shown expires, in Unix time. |

The primary also reports on the whole cluster, since a dead node cannot report itself. A scrape never waits for other nodes: it gets what
the scrape before it found, so a primary's first scrape lacks these.

| metric | meaning |
| --- | --- |
| `tessera_node_missing{node}` | 1 for a node that does not answer, until it is [removed](commands.md#operating). |
| `tessera_partition_up{partition}` | 1 for a partition whose leader is at work. |
| `tessera_node_ready{node}` | 1 for a node that is [in the rotation](replication.md#leaving-the-rotation). |
| `tessera_coordinator_up{coordinator}` | 1 for a coordinator that is part of a quorum. |
| `tessera_can_fail_over` | 1 while the primary could be lost. |
| `tessera_can_lose_nodes`, `tessera_can_lose_zone` | How many nodes could be lost at once, and 1 while any one zone could. |

## Slow requests

Every answer but an export's has `Server-Timing: total;dur=1.7`, the milliseconds since the node read the request's headers.

```sh
curl -i -H "traceparent: $TRACEPARENT" "$NODE/v1/search?q=kettle&fresh=true"
```

A search that takes longer than the node's `--slow-request` is logged as `Slow request`, with its key's name and its `traceparent`. There is one such line a second at most.

## Logs

A node logs to standard error. These lines explain a change of primary, a refusal, a slow search or a lost pin.

| line | logged by |
| --- | --- |
| `Taking over: the primary, n1, has been silent for over 300 ms since its connection ended, and [n3, n2] agree` | The node that claims the next epoch. |
| `Fenced by n2, which claims epoch 4: this log ends at 3:812, and takes no more from older epochs` | Each member of the old group. |
| `Primary of epoch 4, with standbys [n3, n4]` | The new primary, when it starts to take writes. |
| `Stepping down: ...` | A primary or candidate that gives up, with the reason. |
| `No primary; waiting for [n1]` | Any node, while [the cluster waits](replication.md#when-the-cluster-waits). |
| `Refusing reads: 5009 ms behind, which is past the lag limit` | A node that fences itself. `Serving reads` follows when it has caught up. |
| `Leaving the rotation: this node is falling behind, and 8 of 8 others are fit` | A node that turns unready. `Back in the rotation` follows, with the reason. |
| `The zones that are far from the primary are now [eu]` | The primary. |
| `Expiring pins: snapshots before 60 are still leased, but are older than the limit of 300 s` | The primary, when the age or disk limit starts to override leases. |
| `3 of 400 rounds took over 50 ms. The mean was ...` | The primary; likewise a builder for its votes, and any node for its syncs. One line in 20 s at most, with the time of each stage. |
| `Slow search, answered after running for 712 ms of 2904 ms in snapshot 53 (4 others not logged): {"q": ...}` | A node on which a search ran for 50 ms or more, not counting its waits. One line a second at most, with the first 2,000 characters of the request. |
| `Revoking snapshot 53 under 1 readers: ...` | The node whose readers lose it, as after a pause longer than the lease. |
