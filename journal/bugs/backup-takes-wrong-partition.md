# A backup had one partition twice, and lacked another

Found by two model testers, of the core and of the operator's tools.

## How it showed

A standby of partition 0 died, and a new node of partition 1 got its address. Within a minute `backup take --keep 1` ran, exited with 0 and removed the sound backup.
`verify` said "sound". The restored cluster had half of the listings, each twice.

## Cause

The directory keeps a dead node for a minute. The request to hold an image went to its address, and the answer was filed under the partition that had been asked. Nothing later looked at whose image it was.

## Fix

[The request names its addressee](../naming-the-addressee.md), and `JointBackups` checks the group of the node that answers.

Backups that 0.4.0 made remain, and a node of 0.4.0 can still give one. An image does say whose it is: near its start is the logged roster, whose members name their group.
`PartitionCheck` reads that much. `verify` reports such a backup, `restore` refuses it, and `take` fails before it publishes or prunes.

Checking ids would need whole segments on a disk, which `verify` of an object store does not have. Looking for two equal images would miss two that were exchanged.

## Tests

`SwappedAddressesTest.aBackupTakesNoPartitionsImageForAnothers`, and `MixedUpBackupTest` on 0.4.0's own files.
