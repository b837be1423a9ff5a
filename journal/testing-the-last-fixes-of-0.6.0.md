# Trying to break the last fixes of 0.6.0

A model that wrote none of them read four fixes, and tried the likeliest ways to break them on real processes. The machine was crowded, so no time was judged.

## Found and mended

- [A slot that changed hands behind the cursor](bugs/slot-changes-hands-behind-cursor.md) skipped or repeated a listing.
- [On another Kafka's worker](bugs/other-worker-skips-lost-patch.md), the sink could forget a lost patch.
- `"rules": "false"` was taken for true where a rule applied, since the rules' filters replaced the member before it was checked. It is refused again.

## Found and open

[A follower that has forgotten its source](bugs/follower-without-source-forks.md) gets past the refusal of a salvage.

## What held

| fix | what was tried |
| --- | --- |
| [Composed pages](bugs/composed-pages-skip-with-newest.md) | 1,500 listings in pages of 50 and 1,000, with deletes and puts between them, under `spread`, pins and `distinct`, in one partition and two. A cursor of 10,787 characters went by GET. |
| [A rule's filter](bugs/rule-takes-the-centre.md) | 100 rules of 1,325 values each applied to one search. No rule's pins, slots or filter widened a key's scope. Both had two partitions. |
| [The sink's batches](bugs/marker-fails-patch-sink.md) | Two brokers, SASL over TLS with new logins, idle connections closed, and zstd. Markers passed, and a compacted patch failed the task. |
| [Asking silent followers](bugs/moved-region-is-never-deposed.md) | A planned promotion and its return. Then the follower's addresses dropped all packets, or went to an unrelated cluster that was promoted by force. They also went to the source's own new nodes. The source took every write. All had one partition. |
| [A follower's salvage](bugs/salvaged-follower-forks.md) | With one partition, it was refused for a promoted cluster, which then went on as a new one. It was also refused with empty disks, and while the coordinators' record was lost. |

**A wrong guess.** A node at a follower's old address might close the connection at each question, and so seem to have ended. It drops the question and keeps the connection.

**Not tried.** A restored backup at a follower's address, a second follower, and a follower's name whose lookup hangs.
