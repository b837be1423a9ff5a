# Backup and restore

    bin/tessera backup take --to HOST:PORT --dir /backups/shop [--keep 7] [--max-rate 100MiB]
    bin/tessera backup verify --dir /backups/shop

A backup is one exact snapshot: its listings, schema, limits, synonyms, versions and idempotency keys. It has every change
acknowledged before it began. A node that cannot catch up with those in 5 s answers `too_stale`. `--to` is a load balancer or any serving node, preferably a replica. With
[secrets](security.md) it takes an `export` key.

`--dir` is a local or mounted directory, or [`s3://BUCKET/PREFIX`](#in-an-object-store).

- **It is incremental.** Backups in one directory share their files, and only new or damaged ones are copied. The node still reads the rest, since a file is reused only if
  its SHA-256 is the same there. A node of an earlier release sends all its files for that comparison.
- **It can be interrupted.** Run it again: whole and partial files are used if the newest snapshot still has them. A backup exists
  only once its `backup-SNAPSHOT.json` does, which is written last.
- **It is checked.** Each file must have the CRC32C that was logged when the file was made. `verify` reads every file and
  description again, lists the backups, and exits with 1 if any cannot be restored. `take` reads the files of all that it keeps, and exits with 1, after making its own, if it cannot mend one.
- **It is not a pin**, so the pin limits do not apply. The one node keeps that snapshot's files, which at worst doubles its use of
  disk and of [index memory](commands.md#node). It lets go a minute after the command has died, 11 minutes after it has hung, or if its disk is nearly full. A node
  gives two backups at a time.

Every run keeps the backup that it has made, and removes the files that no kept backup uses. Other files are left alone.

- A backup replaces none that differs from it. Merges and most changes of the limits take no seq, so a snapshot may have several:
  `backup-SNAPSHOT.json`, `backup-SNAPSHOT-2.json` and so on. `--snapshot` restores the last.
- `take` refuses a cluster that is unrelated to the directory's backups, or is behind the newest of its own.
- A directory passes to a cluster that was restored or [founded](replication.md#a-new-cluster) from its own, and never back: `take` then refuses the earlier cluster.
  The later ones' descriptions are `backup-g1-SNAPSHOT.json`, `backup-g2-…` and so on.
- `backup-999999999999999999.json` is no backup. Earlier releases call it damaged, and so remove no data.
- `--keep` never removes a backup that has writes which this cluster did not inherit, or gave up in a [recovery](replication.md#when-the-cluster-waits). Delete its description once you no longer want it.
- While a description is damaged, `take` removes no data, and a restore that would have used it fails. The other backups still work.

## While the cluster waits

`take` is then refused. With `--best-effort` it copies each group's best running log, into a directory of its own. That may lack acknowledged writes or their idempotency keys, and have some that got no answer.
Every group needs a sound node of this release.

## In an object store

Set `AWS_REGION`, `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`, and for a store other than AWS's, `AWS_ENDPOINT_URL`. Files are streamed, so the command needs no disk. `--from` takes the same URL.

```sh
tessera backup take --to $NODE --dir s3://backups/shop --keep 7
tessera backup verify --dir s3://backups/shop
```

- The AWS SDK's other sources of credentials apply too. An EC2 instance's role is used only with `AWS_EC2_METADATA_DISABLED=false`.
- The store must have conditional puts. `take` lists, reads, writes and deletes objects, and lists and aborts multipart uploads. It is tested with SeaweedFS 4.18.
- One `take` runs at a time. After one is killed, the next waits up to 30 s, and copies any unfinished file anew.
- 0.4.0 restores only the backups that it took.
- Let no lifecycle rule expire the objects, since new backups use old ones.

## Restoring

A restore makes a new cluster, with a random id of its own. It runs in place of `init`, on coordinators that hold none: new ones, or an existing ensemble from which `/tessera` has
been deleted. Stop the old cluster first. On the first node's machine, as the user that runs the node, run

    bin/tessera restore --from /backups/shop [--snapshot N] --name a --data /srv/node --coordinators h1:7500,h2:7500,h3:7500 --secrets FILE

Then start that node with the same name and directory, and the others on empty directories. They wait for it, and copy from it. On
one machine it is one command:

    bin/tessera cluster up --dir /tmp/restored --from /backups/shop

The default is the newest backup of the cluster that was backed up last. `--of-cluster ID` chooses another cluster's, and is required if two have a backup of the `--snapshot`.
`backup verify` lists the ids. The directory may be read-only, and no clock need be right. Every node of the new cluster must run 0.4.0 or later.

The new cluster has its own id, since the old one or another restore may give the same seqs. The old cluster is its **ancestor**. The log keeps the id of each ancestor, and the last seq inherited from it.

| in the new cluster | |
| --- | --- |
| Applications | Must connect anew. A request with the old id in `Tessera-Cluster`, as the Java client sends, gets `wrong_cluster`. |
| seq | Goes on from the last one inherited, and the restore takes one. Later seqs of the two clusters cannot be compared. |
| An ancestor's token or cursor | Works up to the last seq inherited, and gets `write_lost` beyond. Its snapshot may have expired, as in any cluster. |
| Any other cluster's, such as an earlier restore's | Gets `write_lost`. |
| `at` | Takes the `token` that a read returned. A bare number gets `invalid_request`, since it may come from the ancestor. |
| `if_since` | Unless it is 0, needs beside it the `token` that the same `GET` returned. |
| Idempotency keys | An inherited batch is not applied again, and its repeat gets a token of the new cluster. A lost one is applied again. |
| The old cluster's nodes | Do not join, and keep their data. Start them on empty directories. |

For a copy beside the original, as for staging, add `--clone`, and give it coordinators of its own. It has no ancestors, so it refuses the original's tokens
with `invalid_request`, takes numbers in `at`, and cannot be backed up into the original's directory.

## With partitions

`backup take` is the same, through any node. The backup has every [partition](partitions.md) at one snapshot, and all its bytes pass through that node.

A restore may have any number of partitions, which is how a cluster changes it. The default is the backup's. `cluster up --from DIR --partitions P` does it all on one machine.
Across machines, restore a node of the primary's group, and then one for each partition, which may run at once:

    bin/tessera restore --from /backups/shop --snapshot N --partitions 16 --name a --data /srv/node --coordinators ...
    bin/tessera restore --from /backups/shop --snapshot N --partition 0 --name b --data /srv/node --coordinators ...     # up to 15

Until a partition is restored, the status says that it waits for `restore-of-partition-N`. Each needs disk for all the old partitions that have any of its listings, until merges have dropped the others.
That is one old partition if the new number is a multiple of the old, and all of them if the two have no common factor.

## Speed

With 1,200,000 listings (594 MiB) and secrets, on loopback on an overloaded 32-core machine: a first backup took 5.7 to 6.4 s in three runs,
`verify` 1.1 s, and `cluster up --from` 27 s until three nodes served.

## Over HTTP

| request | answer |
| --- | --- |
| `POST /v1/backup`, perhaps with `best_effort` | `id`, `snapshot`, `token`, `listings`, the log's `epoch` and `position`, `digests` (true), `ancestors`, each with `cluster_id` and `last_seq`, `given_up`, each with `first_seq` and `last_seq`, `epochs`, each with `epoch` and `first_seq`, and `files`, each with `name`, `bytes` and `crc32c`. `best_effort` adds `first_torn_seq`, from which some partition lacks batches, or 0. |
| `POST /v1/backup/read` with `id`, `file`, `offset`, `length` | Up to 4 MiB of a file, or with `digest` the 32 bytes of their SHA-256. It is `snapshot_expired` if the node has let go. |
| `POST /v1/backup/end` with `id` | The node that holds it lets go. |

`backup-SNAPSHOT.json` is the first answer less `id`, `digests`, `given_up` and `epochs`, with `format`, the time `taken`, the `generation` that its name has, if any, and `checksum`, the CRC32C of the other members as compact JSON.
The format is 3 in an object store or with `best_effort`, and otherwise 2, or 1 for one partition and no ancestors. An empty `ancestors` is left out. The names of partition 3's files begin with `p3-`. Each file is kept as `NAME.CRC32C`,
and is as [a node stores it](formats/store.md). Format 3 adds the `run` that took it, and each file's `folder`. `tessera.run` lists the last run's files, and the runs that were killed.
