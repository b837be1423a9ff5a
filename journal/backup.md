# Backup and restore

## The problem

A backup of 400M listings is about 200 GB, and takes half an hour at 100 MiB/s. A pin lasts five minutes, and at 60,000 updates a
second holds 3 GB more for each minute, on every node. So a backup cannot be a long pin, yet it must be one exact snapshot.

## Keeping the snapshot

These were reasoned. Only the last was built.

| option | why not, or why |
| --- | --- |
| An export at one `at`, re-imported | It is a pin, it is never incremental, and it loses versions and idempotency keys. |
| Rounds without a pin and then a short pinned one, as a joining replica does | It converges only if the backup's link outruns the merges. A replica must do that anyway; a paced backup need not. |
| Hard links in a directory on the node | Small segments lie inside log files, and the operator must then fetch and clean up on the node. |
| One node leases the files of one image | Chosen. A pin grows because it keeps every later state too. A set of files does not grow, and no other node hears of it. |

The image and the lease both existed, for copying replicas and for merges, so the node's side is two small classes. What it costs is
that the node also keeps its loaded copies of those segments, since they share the files' lifetime.

## Restoring

The danger is an empty node that leads first. `init` writes an empty group, for which any two nodes are evidence enough, and their empty
log would then be the cluster's. A restore instead writes a group of one disk, listed as its own standby. The usual rule then makes every
claimant wait for that node with that disk id, and the protocol needed no new case.

A later token must get `write_lost`. A node judges that by epoch, and treats a token of a *newer* epoch as merely not reached yet. The
backup's epoch plus one would therefore leave tokens from after a later failover at `too_stale` for ever, and two restores of one backup
would accept each other's tokens. The backup cannot know how far the old cluster went, so the new epoch is [the time](seqs-after-a-loss.md). The forced
`EPOCH` record is written during the restore and not by the first primary, so that this log also beats any old disk that turns up.

## What was seen

300,000 listings, 152 MiB, on loopback on a busy machine: 2.2 s for the first backup, JVM start included, and 8.4 s from nothing to a
restored cluster of three serving. A backup after one more write copied two files of 2 KB in all. `BackupIT` paces a backup to outlast a
pin age of 2 s under writes, and compares each restored node's export with the oracle.

Using it by hand, with secrets, found three things that the test had not:

- After Ctrl-C, the request that ends a backup was itself interrupted. The node kept the files for a minute, and after two such tries refused the
  next. The request is now sent with the interrupt put aside.
- Each file was synced and checked between two reads, and for a large segment on a slow disk that could outlast the minute after which the node lets
  go. This was seen in the code, and not provoked. Files are now checked after the backup has ended.
- Over TLS, 594 MiB took 20.3, 18.2 and 18.9 s. The script ran small commands with the first compiler only, which has no intrinsic for AES. With both it took
  6.4, 5.7 and 6.2 s, in turn with those runs.

With 1,200,104 listings, a clone of three nodes served 27 s after the command began, and its sorted export had the original's MD5. That versions,
synonyms and idempotency keys come back had been claimed and never tried. They do, and `BackupIT` now shows it.

One surprise: two different small segments had the same CRC32C in their names. A file that ends in checksums of its own parts has a CRC that need
not depend on them. It still finds damage, but it does not tell one sound file from another, so a backup relies on names never being reused.
