# Moving versions with an export

## The problem

Export and import is how a catalogue gets a changed schema. It dropped versions and remembered deletes, so the first late update brought a deleted listing back.

## Where they go in the file

Reasoned, and not measured.

| option | |
| --- | --- |
| Only with an option | Whoever needs it finds out afterwards. |
| A second file beside the first | Readers of the first are undisturbed, but a pipe has no second file, and a copy forgets it. |
| Lines of a batch | Every reader of the file breaks, and a table cannot hold them. |
| One more member, only in a cluster that has versions | Chosen. A delete has no `id`, so that an older importer or another reader rejects it and cannot take it for a listing. |

## How they are written back

A new operation that sets versions would have needed a new format of the log, and could lower a version. Ordinary ones are enough: a put at the listing's
version, and a patch for each newer version. A deleted listing with newer fields is put just under the delete's version, patched, and deleted, all in one batch, so
no reader sees it. The import then merges with what the cluster has, by the usual rules.

`MovingIT` gives two clusters the same random late updates after a move and compares every answer. It found that a second import lost the held values of
a delete that had no version: the put emptied the listing, and the patches were stale. The put now carries those values.

The price is that an edited export does not apply to its own cluster, since its versions are not newer. Reporting a count would have left scripts succeeding
and doing nothing, so a row that differs from its listing under the same versions refuses the file.

## Resuming

The client resumes an export by skipping as many listings as it gave since the last cursor. We did not want to rely on a snapshot's deletes being as fixed as its
listings, since they expire, so it remembers their ids since the cursor in place of a count.
