# Names in an object store are not used again

S3 cannot make a delete depend on the lock, and a request may land at any time after it was sent. A stand-in that held one delete for over 30 s spoiled the next backup.

| option | verdict |
| --- | --- |
| A longer lease, or pruning a run later | Another timer, and the same fault beyond it. |
| Delete with `If-Match` | The tag is the content's, so a file that is reused or copied again still matches. |
| A list of doomed names | It grows for ever, and such a file still needs another name. |
| A random name for each upload | Safe, but a killed run's files are lost, so a long first backup may never end. |
| A suffix on the name | A node mends itself from a file named `NAME.CRC32C`, so the operator would have to rename it. |
| **A folder for each backup, `files/SERIAL-CLUSTER/`** | Chosen. |

- A run reuses only the files of the newest backup, and those in its own folder. A description is deleted before its files, so no delete of the former is under way.
- The serial is one more than any description's. A run deletes only after writing its own, so nobody has yet deleted in the next folder. Runs that are killed share that folder, and go on from each other.
- The cluster's id keeps a late put from replacing a namesake of another history.
- A new description's name comes after all that are there, or is that of the last, which no run has tried to delete. It is written by a conditional put.

A directory has a lock of the operating system and no late requests. It keeps formats 1 and 2, so that one can still go back to 0.4.0 with it. A bucket that is copied into a directory is read and pruned there.

## What is left

A killed run's description can land after the next run has pruned its files. No `take` reported that backup, and it replaces no other. `verify` and the next `take` name it.
A placeholder for the put to match would fence it, but the placeholder's own delete could then be late.

Deleting the newest description by hand turns the serial back. That matters only while a delete is still on its way.

## What failed

Pruning a copied bucket through `FileDisk`, which takes no path with a folder. A test showed it.

## The second design

A tester showed that both leftovers mattered: the late description took a sound backup's place, and killed runs filled a bucket. One cause is behind both. Nothing recorded a run until it had succeeded.

Now a run first writes `tessera.run` by a conditional put, with a random id and the files that it means to have. It reuses only those of the newest backup and of the record that it replaces, and has the others in `files/ID/`.
So it may delete at once, and the serial is gone. If the record before it has no description, that run's id joins a list of the last 100 abandoned ones, whose descriptions readers pass over.

| other option, not built | why not |
| --- | --- |
| Finish the killed run, by writing its description | `--keep` then removes it, and the late put brings it back. |
| Of two descriptions with one serial, believe the later | Fails if the second run is killed too, after its deletes. |
| Keep the record in the lock | It would be rewritten every 3 s, and 0.4.0 deletes the lock. |
