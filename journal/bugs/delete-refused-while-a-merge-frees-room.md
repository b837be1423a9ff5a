# A delete was refused while a merge was freeing room

**Found by** `VersionsOnSmallDisksTest`, once the formats of 0.6.0 had changed the sizes of records.

**Cause.** On a short disk, a merge that frees deleted listings may take all but a quarter of the margin, and pass its estimate by that quarter. Here it was given 180,699 bytes of 186,630, and wrote 185,248.
The checkpoint that lets its inputs go then spent the ballast, and until that was back no record with data could be written. A delete with a version's row came in those 100 ms, and got `unavailable`. A moment later 203,658 bytes were free.

| option | verdict |
| --- | --- |
| Leave half of the margin | Here that leaves 3.6 kB for a checkpoint of 1.9 and a delete of 2.3, and some merges could never begin. |
| Let deletes wait for the room | Taken. A flush of deletes that finds none is tried every 100 ms, for 1 s. A disk that stays full delays only the first refusal. |

**Not mended.** A partition's builder still refuses at once, and retryably. Deferring there would log rounds on a full disk.
