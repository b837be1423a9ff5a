# Four leads on backups and rolling restarts

**Found by** model testers of the operator's tools, by reading, and left as leads. One of them later showed the first on real nodes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A bit rotted in a node's file, and `take` called the directory "of another history". | Any difference from the shelf's file was taken for that. | On a difference it reads the node's file. One that fails its CRC32C is named as damaged there. | `DownloadTest.aFileThatHasRottedOnTheNodeIsNotCalledOfAnotherHistory` |
| `--max-rate` did not hold for what a node of an earlier release sends only to be compared. | The pace was kept by the caller that copies. | It is kept where bytes are read. | `DownloadTest.whatANodeSendsOnlyToBeComparedKeepsToTheRate` |
| A backup of `cluster up`, restored on real machines, gave each a third of its disk for pins. | The log carries `nodesPerDisk`, and nothing changed it. | A restore logs the new cluster's. | `ConfigChangeTest.aRestoredLogTakesTheNewClustersShareOfTheDisk` |
| `status --wait` returned while a restarted coordinator was still down, so a rolling restart could stop a second. | It asked only whether the cluster could fail over. | It also waits until the coordinators are all up, or could lose one. | `StatusCommandTest` |

The first was also found as `take-blames-the-backups`. That `take` still fails: with the node's copy damaged, nothing proves that the shelf's is of this history.

Each test failed without its fix. An ensemble that does not answer `srvr` is shown as all down, and is not waited for.

A fifth lead, of `restore`'s heap, has [its own entry](old-patches-fill-heap.md).

**Cost.** One more record in a restored log.
