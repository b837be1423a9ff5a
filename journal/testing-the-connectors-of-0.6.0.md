# The Kafka sink, import, export and the feed of changes in 0.6.0 (edd1c13b)

The tester was a model. It ran the unchanged programs as separate processes on three cores, with real Kafka brokers and a Connect worker, for about 45 minutes.
The catalogues had at most some 3,000 listings, and most groups had two nodes. Causes were read, and not proved by a fix.

## Finds

Each script exits with 1 if its bug shows, and holds with `--control`. They need `$TESSERA`, and `$TESSERA_KAFKA` as a built `kafka/target`.

| bug | kind | what happens | showed |
| --- | --- | --- | --- |
| `patch-of-specs-taken-for-repeat` | wrong | With `version.field`, a patch of all of `specs` is dropped if it equals an earlier one of its version, though an attribute changed between them. | 2 of 2 |
| `patch-of-misfit-stops-sink` | outage | One patch of an attribute, for a listing whose `specs` is a misfit, fails the task at every start. There is no dead letter. | 2 of 2 |
| `far-follower-refuses-commands` | outage | With a round trip over 250 ms to the source, `export`, `import`, `search` and the sink never succeed through a follower. | 2 of 2, one with the sink |
| `deposed-region-stops-sink` | outage | A sink with both regions' addresses cannot connect again once the old region has returned and is deposed. It stays RUNNING. | 2 of 2 |
| `checkpoints-topic-holds-up-sink` | outage | With one or two replicas, losing a broker of the checkpoints' topic delays healthy partitions by 30 s, and stops them after a restart of the task. | 2 of 2 |

One result is doubtful, and was seen once. A patch that is a struct, with a nested struct `specs` of `{colour: "blue", size: null}`, erased the stored size.
kafka.md says that a struct's null removes nothing, and schema.md that a patch of `specs` replaces all attributes. Avro has no names with points, so it has no other way to patch one attribute.

## What held

- **Three brokers under a steady feed.** There were some 30 faults: kills, orderly stops, pauses, pauses with a restart of the tasks, and added partitions, each followed by an election of preferred leaders. No task failed.
  The listings equalled each key's last record after all but one. There a new partition was unread for 70 s, with Kafka's default of five minutes for metadata. With 3 s, added partitions were read at once.
- **The sink across histories.** It ended equal to the topic after four planned promotions, two of them from 1 partition to 2, and while it wrote through the old layout.
  It also did after two forced promotions that lost writes, a restore, a new cluster, and a forced recovery from an old disk with a follower of another layout attached. The records of the later runs had vectors and attributes.
- **The feed through the same events.** Every earlier position, with and without a filter, was tried after each step. It gave an exact copy or 410, and positions with lost writes got `write_lost` on source and follower. The known `feed-expires-at-second-move` showed again.
- **The feed's filters.** 400 random selections with words, phrases, places, attributes, vectors, `scope` and `exclude` gave the same copy as a whole export. Batches that change nothing did not end the history.
- **Export and import.** Random histories of 1,500 to 2,100 operations had odd texts, vectors, attributes, versions and remembered filters, and one had origins and misfits. The listings came back equal in CSV and NDJSON, and one history in TSV.
  They stayed equal under 2,000 or more late operations, a repeat as JSON, and the import of a later export over an earlier one. Only the form of a few held values and of superseded attributes' versions differed.
- **Patches with origins.** 3,000 random histories of patches of attributes with skewed timestamps ended right, also when the put came last and after a replay. Another 3,000 with `version.field` gave the first find.
- **Values through Kafka.** Vectors as floats, bytes and 8-bit integers, decimals, timestamps and maps were stored rightly. Nine bad records went to the dead letters.
- A repeated batch gave its 3,000 `rejected` lines and 3,000 `missing` ids again, also after a restart.

## Leads that were not run

- A dead-letter topic without a leader may hold up every partition, since `DeadLetters.send` flushes with no limit of its own.
- A paused broker may answer `ListOffsets` with an old end and epoch. If a task stores that epoch in the cluster, the next may fail with "went back". The pauses above did not show it.
- A broker that is cut off from the controller gives an old layout, which `PartitionProgress.follow` takes as new.
- A held misfit of `specs` with a held patch of one attribute may get the older put refused with the 400 that stops the sink.
- `UnappliedFields.versionOf` takes the greatest version of any attribute. So an import that merges attributes may report a tie that is none, or miss one.
- A follower with partitions or under load may fail `fresh` reads at a shorter round trip than 250 ms.
- Not tested: unclean elections, transactions with several brokers, several workers, TLS and keys, best-effort backups, large exports under faults, and files from real spreadsheets, whose parsers were only read.
