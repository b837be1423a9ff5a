# Segment format

A segment is one immutable run of bytes that holds a set of listings and is searched in place. A flush's segment travels
inside a log record; a large merge's is a file. One writer makes both, and the bytes depend only on the listings. The
field-by-field layout stands beside the code that writes it: start at `SegmentWriter` in `tessera.index.write`.

A listing's *doc* is its index in rank order: rank field descending, then id ascending by unsigned bytes.

## Sections, in order

| section | holds | described in |
| --- | --- | --- |
| header | magic `TSEG`, format version 4 or 5 | `SegmentOutput` |
| stored listings | each one whole, with an offset and a CRC32C of its own; a value of 32 bytes or more, other than the id, a headline or a number, is in a fixed Huffman code if that is shorter | `StoredListings`, `listing.StoredMember`, `listing.ValueCompression` |
| ids | each id, and a hash index from id to doc | `BytesColumn`, `HashIndex` |
| large listings | a bit for each listing over 128 KiB; nothing if there is none | `SegmentWriter` |
| numeric columns | `(value - min) / step`, bit-packed; a bit for each absent value; for an integer or a boolean, which is 0 or 1, a bit for each value above zero; from 8,192 listings, the docs in order of value | `NumericValues`, `ValueOrder` |
| sorted prefixes | only in format 4, and no longer read: the first docs of the segment, and after each long list its own, in each sort order | |
| lists | the postings of terms in more than 8 listings | `PostingsWriter` |
| keyword columns | bit-packed ordinals, each column after its field's lists; in format 4, from 2,048 listings, also an 8-byte code for each value, which is no longer read | `KeywordColumnWriter` |
| | A field of attributes is one keyword field, with `name 0xF9 value` for each value and `0xF9 name` for each name | `Attributes` |
| term dictionary | words, then keyword values: sorted, front-coded in blocks of 8, with a hash index | `TermDictionaryWriter` |
| contents | analysis version, schema fingerprint, stored-listing codec, each section's offsets and widths | `SegmentWriter` |
| checksums, trailer | a CRC32C for each 16 KiB; three 64-bit offsets (end of the stored listings, contents, checksums) and their CRC32C | `SegmentOutput` |

## Postings

| a term in | is held as | headline bits |
| --- | --- | --- |
| up to 8 listings | varints in its dictionary entry | in each varint |
| 1 listing in 32, or more | a bitmap | a second bitmap |
| any number between | sorted 16-bit docs (32-bit when very thin), behind a bucket directory | one for each posting |

From 16,384 listings, a start that 2,048 words share is also a term, whose list is the union of theirs.
In format 4, a start that 256 share also has such a list for the first 1/32 of the docs, which is no longer read. See `PrefixLists`.

A probe of a sorted list compares 64 bytes with the Vector API. The bytes and the answers are the same at every vector width.

## Damage

No read trusts an earlier check of the file, since a mapped page can be evicted and come back changed.

- Opening checks the header, the trailer and the contents.
- A node *loads* a segment: it copies all that follows the stored listings into its own memory, verifies the copy, and reads only that.
- Of a segment that is not loaded, searches, gets and the primary's look-ups copy and verify just the blocks that they use, into a
  cache that evicts those not used of late (on Linux, for segments of 1 MiB or more).
- Any other read of such a segment is in place: it verifies every block that it uses, before the first use and again after the last.
- A stored listing is checked each time by its own checksum, whether it comes from the file or from the [cache](../memory.md).
- A failed check, a wrong length or an unknown format version throws `CorruptDataException`. If the file has the checksum that was logged, the store takes that for
  [a newer format](store.md#conventions-and-versions) and not for damage. A sound segment of another schema or analysis version is refused at opening.

## Deletes

Deletes are not part of the segment. `Deletes` keeps them off the heap, in order of deletion, at 8.3 bytes for each
listing of the segment. A snapshot sees the first *n*. A search reads `StampedBits`: words of 32 bits, each with the stamp of its last
change. It asks the journal only if that stamp is later than its snapshot.

## Patches

A change that leaves a listing's terms and rank alone is made in place. It is logged against a segment and a doc as an *overlay*,
and the listing is not indexed again. What counts is what changes, so a put that differs from the stored listing only in its price
becomes an overlay too, and one that changes nothing logs nothing. Answers are the same either way.

    set     = nothing | 0 (doc length overlay)+      `PatchSet`, in records, parts and checkpoints
    overlay = u16 numbers changes                    the length of the numbers comes first
    numbers = member*                                the new value of each numeric field, so that a replica parses nothing
    changes = member*                                as in a stored listing; an empty value removes the member

`Patches` keeps them off the heap. A journal has an entry for each patch, with all that the listing's patches add up to, and a
snapshot sees the entries up to one of them. Beside it are 4 bytes a listing for the newest entry, and 4 for the newest value of
each numeric field that has been patched (12 if its values need more than 31 bits). Each such field also has a log of its new values, at 16
bytes each, from which searches keep their sort orders up to date. A merge folds overlays into the columns and the
stored listings.

| a change re-indexes its listing if | because |
| --- | --- |
| It changes text, a keyword or the rank field | Those decide the listing's terms, or its place |
| It changes a member that is being added to the schema | The segment's second edition has indexed the old value |
| The listing has had 64 patches in this segment | It bounds the work of an old snapshot, and moves hot listings to small segments |
| The overlay would pass 4 KiB | Each patch and each hit copies all of it |
| The listing is over 128 KiB | The 1 MiB limit needs the whole listing |
| The segment's journal has 256 bytes a listing and 16 MiB more, or 1 GiB in all | It bounds memory if merges fall behind |
| The cluster is still on log format 1 | Older nodes do not read overlays |

Log format 1 had patches of decimals and integers only, as moves from the written value. `LegacyPatches` describes them, translates
them as they are read, and writes them back in checkpoints until every node has been upgraded.

## Limits

A segment holds up to 2^30 listings and 2^31 terms. Offsets are 64-bit. A merge needs about 150 bytes of scratch memory
a listing, off the heap, at 1M listings.

## Cost of a listing

| listings in the segment | bytes | analyse and compress, µs | flush, µs | merge from 8 inputs, µs |
| --- | --- | --- | --- | --- |
| 500 | 599 | 3.9 | 7.2 | 7.1 |
| 4,000 | 558 | 3.5 | 7.5 | 5.6 |
| 30,000 | 543 | 3.2 | 10.6 | 5.7 |
| 1,000,000 | 504 | 3.4 | | 3.4 |

Reference workload, of whose bytes about 285 are the stored listing. CPU time of one thread, in memory, on Java 25 and a
32-core AMD EPYC that other work kept fully busy:

    mvn -q package -pl bench -am -DskipTests
    "$JAVA_HOME/bin/java" --add-modules jdk.incubator.vector -Xmx6g \
        -cp 'bench/target/test-classes:bench/target/classes:bench/target/lib/*' \
        tessera.bench.segment.SegmentTiming 500 4000 30000 1000000

Real product text takes about three times as long to analyse, since words next to digits go through more rules.
