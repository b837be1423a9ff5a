# Backups in object stores

A backup had to be staged whole on a disk and copied onward, descriptions last. At 400 million listings that is a disk of some 200 GB which does nothing else.

The rules of a repository (generations, pruning, which backup is the newest) stay in one place. `BackupStorage` is the little that differs between a directory and a bucket.

| question | chosen | instead of |
| --- | --- | --- |
| The library | AWS's SDK on the JDK's `HttpURLConnection`, for its sources of credentials. | Its Netty client, which would have to agree with the server's Netty. MinIO's, which brings OkHttp and Kotlin. An NIO file system, since appending, renaming and locking are just what a bucket lacks. |
| Is a stored file the node's? | Each object carries a digest of the node's SHA-256s, so one `HEAD` tells. | Reading it back, as a directory does, which would download the whole backup each night. The name's CRC32C cannot tell: all segments of one length have the same. |
| When does an object appear? | The last part is sent only if the CRC32C and the digests agree. | Uploading under another name, since a rename is a copy. |
| Two backups at once | A lease, rewritten every 3 s by a conditional put, whose age is read from the store's clock. | No lock: one backup prunes the files that the other has yet to describe. A lock without a lease needs an operator after each `kill -9`. |

Metadata must be given when an upload starts, so the node reads a new file twice: once for its digests, and once to send it.

A holder that stands still for 30 s between confirming its lease and sending a delete can still delete late. S3 has no put or delete that is conditional on
another object. The next backup lists its files just before it writes its description, which narrows that to the delete of one unused file, landing later still. `verify` shows it.

A directory treats a failed read as damage. Left so, a broken connection would have made a description look damaged, and `take` would have gone on without its checks against that
backup. So every failure of the store is a `FileSystemException`, which stops the command.

Two of these choices lost backups, and were changed: [trusting the digest](bugs/s3-take-trusts-damage.md), and [living with late deletes](backup-names-in-object-stores.md).

## What failed

The test's own client, with the SDK's default checksums, got "The Content-Md5 you specified is not valid" from SeaweedFS 4.18 for every put. The product sends `Content-MD5`
and no newer checksum. No store but SeaweedFS has been tried, and no speed was measured.
