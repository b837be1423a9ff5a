# Two restores under a slow clock shared an epoch, and a backup mixed up their files

**Found by** the operator tester, a model, from two earlier notes.

**How it showed.** Two restores from fresh copies of one directory, with the clock an hour behind, issued the same tokens. Their segments then had one name, one length and one CRC32C, so the second
cluster's backup reused the first's file, passed `verify`, and restored to the other cluster's listing.

**Cause.** A clock that is behind was replaced by a constant: the backup's time, or the known epoch plus a fixed jump. And each piece of a segment ends in its own CRC32C, which makes the whole file's independent of the pieces.

**Fix.** Above that constant go the clock's time of day and up to a second of chance. Two such restores are then in order unless midnight falls between them, and differ but for a chance of about one in 86 million; under a clock that has stopped, one in a thousand.
`take` reuses a file, or the start of one, only if the node gives the same SHA-256 for each 4 MiB. If a whole file differs, it refuses the directory.

A wholly random epoch was the proposal. Half of the time the later restore is then the lower, so the earlier one's tokens get `too_stale` for ever, and its backups block the directory.
Refusing a slow clock would have stopped a restore in a disaster over a few seconds of skew. Comparing the files' tails does not help, since each stored listing has its own CRC too.

**Tests.** `ShelfTest.restoresFromCopiesOfOneDirectoryDifferThoughTheClockIsBehind` and two cases of `DownloadTest`; all fail without the fix. Two tests had asserted the constants, and assert the new values. Both cases of the script hold.

**Cost.** Every backup has the node read and hash all its files, where it read only the new ones. A node of an earlier release sends them all. Not timed. A restore under a slow clock may start up to a day ahead, which [a tester found too eager](skewed-restore-outranks-later.md).
