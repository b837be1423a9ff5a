# A damaged round of late changes was believed

**Found by** the simulator, at cluster seed 9340 of 9,600. No release had it: rounds came with log format 3.

**How it showed.** A byte was flipped in a round while its node was down. The node started, applied the round ahead of its record, and ended with a `ZipException`.

**Cause.** A start holds every file that no record names as whatever it proves to be, with the checksum that it has now. That is safe for a file that is only used once a record names that checksum. A round is used earlier,
by its ordinal. The crash was the lucky outcome: decoding stopped before zlib's own checksum, so damage that still inflated would have deleted the wrong listings from the merged segment, on that node alone.
A power cut that kept the footer and lost a sector before it leads there too.

**Fix.** A piece is inflated whole, and so checked, before it is decoded. A start reads each unnamed round in this way, and discards one that fails. It is then copied again.

**Wrong guess.** The reader seemed to give out bytes before checking the file. It does check first, but against the checksum of the damaged bytes.

**Tests.** `SealedFileTest` changes bytes and zeroes sectors of a round. Both cases failed before. The seed passes.

**Cost.** One more pass over each unnamed round at a start, off the loop. Not measured.
