# The manual contradicted itself, and the product

**Found by** the model that listed the promises, by reading. It numbered 22 disagreements. Another, testing as a user, added two small ones.

Each was settled by reading the code. One was a fault of the product and one of the OpenAPI file. In the rest a page had outlived a change, or stated a rule without the exception that another page gave.

| | what is true | changed |
| --- | --- | --- |
| A schema with no `analysis` | It means the newest in a file, and 1 in an answer. So the file that `schema show` printed for an upgraded cluster made a cluster that finds other listings. | **The command** prints `"analysis": 1`. The answer stays, since segments name their schema by a hash of that text and the first release's client refuses the member. |
| The OpenAPI file | It lacked `OPTIONS /` and seven parameters, refused a plain value in `ranges` and a number or boolean as a bucket's value, and allowed more than an `id` in a `delete`. | **The file** |
| Searchable within a second | Only `--max-lag` is promised. A second is usual. | The promises say both. |
| 400M, and 80M | The 80M was one store of 0.1.0. | README |
| "A fault may cost time, but never one of these" | That holds for the faults that are listed as survived. | The promises name the three ways to lose a write. |
| A token's refusals; acknowledged or committed | `lagging` and `overloaded` are possible too. A write in doubt may be in the prefix. | The promises |
| How a snapshot ends | A node may give up its own copy early, with `too_stale`. The first limit on heap spares readers, and the second does not. | api.md, replication.md |
| A full disk | Deletes go on while there is headroom. The fault run takes that too. | fault-runs.md |
| An unknown format | In the cluster's log the node stands aside; in its own directory it exits. The segment reader calls it corrupt, and the store tells the two apart by the logged checksum. | Three pages |
| `RefusedException`, `internal_error` | The client throws a refusal only when it covers every try. | client.md, api.md |
| "Every read, however late" | Up to 10 s | api.md |
| The same answer on every node | Of one release, and unless the node's own limits refuse it | api.md, search.md |
| "limits.md has every limit" | It lacked seven. | They are added. |
| Twice the heap, and the index | With the defaults that was more than the machine. The default budget leaves 1 GiB and an eighth of the rest. That this is always enough for socket buffers was not measured. | limits.md |
| The default pin limit | Half of what live data and the headroom leave free | Stated once, and linked |
| The README's p99 and failover | They were the better of two runs, and a median. | README gives both runs and the worst. |
| Others | Booleans sort. An export takes a search's way of matching. A missing delete keeps its version. Changes of the schema take seqs. `GET /v1/schema` never existed. Boosts are whole numbers. Two examples shared a key. | Their pages |

The lost log file and the rise of the formats had been settled by the fixes of those bugs.

**Tests.** `SchemaCommandTest`, whose first form passed without the fix since it read the file as a stored schema, and `OpenApiTest`, which no longer excuses `OPTIONS /` and compares the parameters of a search with its members. `OpenApiIT` uses the new parts through a generated client. Prose has no test.

**Cost.** A client that is generated again has wider types for `ranges` and a bucket's `value`.
