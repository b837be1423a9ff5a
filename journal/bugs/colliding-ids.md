# Ids with one hash slowed all writes

**Found by** reading the segment format's open points, and shown by the tester of guards, a model.

**How it showed.** With 100,000 printable ids of one hash, each batch was slower than the last, up to 8 s, and other sellers waited as long.

**Cause.** The hash of ids and terms has a fixed seed. Writing a segment compared every pair of ids with equal hashes, and a look-up went through its whole bucket.

**Fix.** A bucket of more than 64 keys, which chance never makes, is not scanned.

- The writer sorts such a bucket of ids. That also finds any id that is there twice. A reader checks once that the bucket is sorted, and then halves it. One that an older release wrote is scanned until it is merged.
- A term in such a bucket is found by the dictionary's order, in segments of any age.

No format changed, since an older reader never relied on the order within a bucket.

**Not taken.** A secret seed for each cluster was the tester's proposal. MurmurHash3 has collisions that hold for every seed, so it would take another hash, a new segment format, and a term hashed once for each seed in use.

**Test.** `CollidingKeysTest` writes and finds 125,000 colliding ids and as many keywords. Without the fix it ran into its limit of 90 s. In the tester's script no batch took over 1 s, and the other seller waited 0.8 s at most.

**Cost.** One more read of a bucket's bounds, from the cache, for an id that is found. Not measured.
