# Backups assumed that every store behaves as AWS's defaults do

**Found by** a model that read other projects' bug reports, and played each against a mock. None spoilt a backup. No real store but SeaweedFS has been tried, before or since.

| what happened | mend |
| --- | --- |
| One archived file stopped every `take`, since a refused read was taken for a lack of rights. | It counts as a file that the store will not send, and is copied anew. An archived description still ends `take` with 1, after a sound backup, since nobody can tell which files it needs. |
| Ceph matches no `If-Match` that has quotation marks, and `take` blamed another backup. | If a put is refused though the object still has that tag, it is sent bare. Always sending it bare would trade one store for another. The lock now also proves that a wrong tag is refused. |
| MinIO forgets a completed upload, so the repeat of a lost answer failed. | Each upload marks its object. The digest alone would not do: an archived namesake has the same one. |
| The repeat of an abort failed. | An unknown upload counts as aborted. |
| A key that is confined to a prefix may not list uploads. | They are then left alone. All pages of the list are read. |
| A policy that demands an encryption header refused every put. | After a refusal of the first put, all ask for `AES256`. Asking always would override a bucket's own KMS key. So would asking after a refusal that names KMS, which therefore stands. `TESSERA_S3_KMS_KEY` is untested. |
| Profiles with single sign-on lacked two modules of the SDK. | They are shipped. The test only shows that the SDK finds them. |
