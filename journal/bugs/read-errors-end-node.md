# Read errors that passed cost a node its log, and ended it

**Found by** the model tester of the core, in 3 runs of 3. It was repeated in 3 of 3.

**How it showed.** For 4 s, 30% to 90% of a primary's reads failed, and no byte was damaged. It gave up its log and stopped with "Stopping after an unexpected error". In one recorded run a node instead stayed aside for 73 s.

| cause | fix |
| --- | --- |
| The node could not read back the copies that its peers sent, and took that for "no peer has one". It gave up its log, and could not read the new one. | Before it concludes that, it writes a scratch byte and reads it 64 times. While that fails, it waits with its log. |
| A piece that had failed once stayed damaged until a peer's copy came. Peers may be silent, or lack old records. | The pieces are verified again after each round, and every 2 s between its attempts. |
| Each step of a round compared every attempt with every piece. | It uses a set. This was not timed. |
| At a start, one failed read of a record counted as the record's loss, and renewed the disk id. | A read is tried twice. |

**A worse one behind it.** With those fixes the script passed, but in one run the node still gave up its log, for a run of keys that had been sound. `Splice` verified the copy, and then read it again to write it, with zeros for whatever
it could not read. So a repair wrote zeros over sound bytes. Now each block must read as it did when it was verified.

**Tests.** Each of the four in `PassingReadErrorsTest` was seen to fail without its fix. Of the first one's rates, only that with every read failing did. The tester's script holds.

**The trial was too kind.** Its reads went through the second try of the last row, so a disk that failed one read in five passed 7% of the time, and not once in a million. That was found by reading.
They are single reads now, and `aDiskThatFailsEveryFifthReadDoesNotPassItsTrial` failed before.

**Tried.** Repeating a recovery that fails with nothing damaged did not help, since a recovery that cannot read its last record does not fail.

**Cost and what is left.** A bad sector is read twice, and a node reads its damaged pieces once more before it gives anything up. By reading: a read that fails twice at a start still counts as a bad sector, and a disk that
begins to fail between the trial and the new log still ends the process. A disk with no room for the scratch byte is trusted.
