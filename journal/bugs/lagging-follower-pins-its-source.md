# A follower that was behind pinned all since, and took merges whole

**Found by** the first run of a follower at 4M listings, under about 39,000 updates a second.

**How it showed.** The follower had copied the source's snapshot 131,582, and 80 s later had reached 225,296. The source still kept 132,082, and each of its nodes had grown from 4.8 to 10.6 GB.
The limits on pins would have ended that by dropping files that the follower still needed.

**Cause.** A stream told the source how far back it needed files, but moved that mark only at a moment when it lacked none. With several merges a second there is no such moment until it has caught up.

**Fix.** The mark is the position before the first record whose file is lacking. A scenario of `FollowerLinkTest` delays every chunk, and failed before with one partition and with two.

## Merges crossed whole

The scenario that counts the bytes on the link then failed, with four seeds of six. Its usual seed had passed by luck.

**Cause.** A merge's output crosses as a delta, which needs the inputs in the committed state. `BlobFetcher` gives the delta up once the log waits for the file, since it can then bring no more inputs.
A follower called its first lacking file awaited even while the records before it were still in its queue. So the file crossed again, at four times the bytes, and just when the follower was behind.

**Fix.** A file is awaited only if its record is the next, or holds up a round, and all that was logged is committed (`SourceStream.waitsFor`). All six seeds pass.

That made catching up serial, so a delta [now takes its inputs from the queue too](../runs/followers-at-size.md#what-size-found).
