# The losses that stay

0.5.0 listed nine losses. [One](bugs/tail-lost-with-its-commit.md) and [another](bugs/best-effort-lacks-keys.md) are now fixed. For the other seven the journal argued that no fix exists.
A model that had written none of those arguments went through each again, and looked for something that the product could know and does not use. Only the third was run again.

| name | what was weighed this time | verdict |
| --- | --- | --- |
| [`old-disks-lose-write`](bugs/old-disks-lose-write.md) | Telling the coordinators of every commit before its answer would stop the reuse of seqs. It would save no write, and stop all writes while they are down. | No copy of the write exists. |
| [`copies-take-over-unfenced`](bugs/copies-take-over-unfenced.md) | A secret that lives only in a process's memory tells a copy from the original, but a power cut erases it too. | Each side sees just what it sees in a run where it must write. |
| [`replay-keeps-old-sinks-losses`](bugs/replay-keeps-old-sinks-losses.md) | A backfill does mend some keys, by the order of its reading. | The argument was too strong, and the limit stays for deleted and expired ones. |
| [`compaction-hides-highest-version`](bugs/compaction-hides-highest-version.md) | The offsets that the cluster now keeps say what was written, and this record was never read. | Two different histories are compacted to the same log. |
| [`best-effort-misses-running-log`](bugs/best-effort-misses-running-log.md) | Every node could keep the address of each former member, and greet them all while the coordinators are down. That finds the script's node, but none that has come back at another address, and it would greet strangers for ever. | Neither node can know of the other. The operator does, and takes a backup through each. |
| [`late-through-haproxy`](bugs/late-through-haproxy.md) | The age of the connection says nothing, since the proxy opens it when it delivers. | The node gets the same bytes at the same times as from a client that waits. |
| [`proxy-rewrites-get`](bugs/proxy-rewrites-get.md) | nginx passes the original path in no header unless it is told to. | The request is byte for byte a `GET` of the other listing. |

The manual states each beside its feature, and `known-issues/limits.txt` keeps the scripts.
