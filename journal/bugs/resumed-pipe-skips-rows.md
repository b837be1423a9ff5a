# A resumed import of a pipe skipped rows that were not done

**Found by** the clients tester, a model. `export | import -` was stopped and run again with the `--from-line` that it printed. It exited with 0, and up to 6,767 of 200,000 listings were missing.

**Cause.** An export's parts interleave differently each time, and nothing tied a line number to the bytes in which it was counted. A file that is exported anew had the same fault.

**Fix.** The printed value is a `ResumePoint`: the line and the input's CRC-32C. With another input, no row is skipped, and a note says so. A bare line number skips nothing of a pipe. For a file it stays the user's own word.

**Options.** No advice for pipes would have left the file that is exported anew. Refusing a changed input would have broken a script that loops on the advice, though importing it all is what its owner would do next.
A second option for the checksum would be lost by a script that copies the word after `--from-line`. A fixed order of parts would not survive a write to the source.

**Test.** `ResumingTest.noRowIsSkippedOfAnInputInAnotherOrder` and `aLineAloneSkipsNothingOfAPipe`.

**Cost.** The input's bytes are read once more, undecoded. A resumed pipe of other bytes writes its first rows again.
