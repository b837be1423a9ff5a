package tessera.index.segment;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.KeywordColumn;
import tessera.index.columns.WrittenNumbers;
import tessera.index.io.BytesColumn;
import tessera.index.io.CheckedBytes;
import tessera.index.io.HashIndex;
import tessera.index.io.HugePages;
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;
import tessera.index.listing.Listing;
import tessera.index.listing.Overlay;
import tessera.index.postings.ListContext;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;
import tessera.index.vector.VectorColumn;

/**
 * An immutable set of listings in rank order. Thread-safe. Any method here, or of what it returns,
 * throws {@link tessera.index.io.CorruptDataException} if it meets a damaged block. Whatever reads
 * more than a value or two does so within a {@link SegmentAccess}.
 */
public final class Segment {
  /** The oldest version of the format that is read, and written for nodes that know no other. */
  public static final int OLDEST_FORMAT = SegmentOutput.OLDEST_VERSION;

  public static final int FORMAT = SegmentOutput.VERSION;

  /** The codec of stored listings in which long values are compressed. */
  public static final int PACKED_VALUES = 1;

  private static final AtomicLong OPENED = new AtomicLong();

  private final long serial = OPENED.incrementAndGet();
  private final CheckedBytes bytes;
  private final Schema schema;
  private final int size;
  private final StoredListings stored;
  private final BytesColumn ids;
  private final HashIndex idIndex;
  private final CrowdedIds crowdedIds;
  private final Headlines headlines;
  private final Packed large;
  private final WrittenNumbers[] numbers;
  private final WrittenNumbers ranks;

  private final VectorColumn[] vectors;
  private final KeywordColumn[] keywords;
  private final TermDictionary dictionary;
  private final SegmentCache cache = new SegmentCache();
  private final SegmentCache heritage;

  /** Opens the sections in the order in which {@code SegmentWriter} describes them. */
  private Segment(
      CheckedBytes bytes, Schema schema, @Nullable SegmentCache heritage, CrowdedIds crowdedIds) {
    this.crowdedIds = crowdedIds;
    this.heritage = heritage == null ? cache : heritage;
    this.bytes = bytes;
    this.schema = schema;
    Varints.Reader contents = bytes.contents();
    expect(contents, schema.analysis().version(), "analysis version");
    expect(contents, schema.fingerprint(), "schema fingerprint");
    size = contents.nextInt();
    expect(contents, PACKED_VALUES, "codec");
    stored = new StoredListings(contents);
    ids = new BytesColumn(contents);
    idIndex = new HashIndex(contents);
    headlines = new Headlines(contents, size);
    large = Packed.open(contents);
    numbers = openNumbers(contents, schema, size);
    ranks = numbers[schema.rank().ordinal()];
    vectors = new VectorColumn[schema.fields().size()];
    for (Field field : schema.vectorFields()) {
      vectors[field.ordinal()] =
          new VectorColumn(contents, field.dimensions(), schema.codebook(field));
    }

    ListContext listContext = new ListContext(bytes, size);
    var _ = contents.nextLong(); // Where format 4 has sorted prefixes, which nothing reads.
    List<KeywordColumn.Layout> layouts = new ArrayList<>();
    List<Field> keywordFields =
        schema.fields().stream().filter(field -> field.type().hasKeywords()).toList();
    keywordFields.forEach(_ -> layouts.add(KeywordColumn.Layout.open(contents)));
    dictionary = new TermDictionary(contents, listContext);
    keywords = new KeywordColumn[schema.fields().size()];
    for (int i = 0; i < layouts.size(); i++) {
      keywords[keywordFields.get(i).ordinal()] = new KeywordColumn(layouts.get(i), dictionary);
    }
  }

  /**
   * Opens in time independent of the segment's size.
   *
   * @param name what a {@link tessera.index.io.CorruptDataException} calls it
   * @param bytes exactly the segment, off the heap, at any alignment
   * @throws IllegalArgumentException if it is sound, but of another schema or analysis
   */
  public static Segment open(String name, MemorySegment bytes, Schema schema) {
    return open(new CheckedBytes(name, bytes, () -> 0), schema);
  }

  /** Opens bytes that may have been loaded ahead. */
  public static Segment open(CheckedBytes bytes, Schema schema) {
    return new Segment(bytes, schema, null, new CrowdedIds());
  }

  /** The number of listings, deleted or not. */
  public int size() {
    return size;
  }

  /**
   * A positive number that no other in this process has. Caches keep it in place of the segment.
   */
  public long serial() {
    return serial;
  }

  public long sizeBytes() {
    return bytes.file().byteSize();
  }

  /** The doc of the listing with this id, deleted or not, or -1. A miss is cheap. */
  public int find(byte[] id) {
    int hash = HashIndex.hash(id, 0, id.length);
    return findFrom(idIndex.firstSlot(hash), hash, id);
  }

  /** As {@link #find}, given the id's hash and its first slot in the index. */
  int findFrom(int firstSlot, int hash, byte[] id) {
    if (firstSlot != HashIndex.NONE && HashIndex.isCrowded(idIndex.bucket(hash))) {
      return crowdedIds.find(id, idIndex.bucket(hash), idIndex, ids);
    }
    for (int slot = firstSlot; slot != HashIndex.NONE; slot = idIndex.nextSlot(hash, slot)) {
      int doc = idIndex.place(slot);
      if (ids.compare(doc, id, 0, id.length) == 0) {
        return doc;
      }
    }
    return -1;
  }

  /**
   * Replaces the builder's content with a listing's {@linkplain Listing#stored() stored form}, as
   * it was written but for its vectors. A snapshot reads {@link LiveSegment#stored}.
   */
  public void stored(int doc, BytesRefBuilder into) {
    stored.get(Objects.checkIndex(doc, size), into);
  }

  /**
   * Call it before reading a stored listing, unless as part of a scan. See {@link
   * tessera.index.io.Paging}.
   */
  public void expectStored(int doc) {
    stored.expect(Objects.checkIndex(doc, size));
  }

  /** Replaces the builder's content with a listing's id, as UTF-8. */
  public void id(int doc, BytesRefBuilder into) {
    ids.get(Objects.checkIndex(doc, size), into);
  }

  /** The sortable value of the rank field, which never rises with the doc. */
  public long rank(int doc) {
    return ranks.get(Objects.checkIndex(doc, size));
  }

  /** Sets {@code into[i]} to the {@link #rank} of {@code batch[i]}. */
  public void ranks(int[] batch, int count, long[] into) {
    ranks.gather(batch, count, into, 0);
  }

  /**
   * Loads a doc's rank into the cache. Returns a sum to {@link
   * tessera.index.io.PrefetchBatch#keep}.
   */
  public int loadRank(int doc) {
    return ranks.load(doc);
  }

  /** The same for its id: link 0 is where that starts, and link 1 the id itself. */
  public int loadId(int doc, int link) {
    return link == 0 ? ids.loadStart(doc) : ids.loadString(doc);
  }

  /** Negative if the first listing comes before the second in rank order; 0 for equal keys. */
  public static int compareRankOrder(Segment a, int docA, Segment b, int docB) {
    int byRank = Long.compare(b.rank(docB), a.rank(docA));
    return byRank != 0 ? byRank : compareIds(a, docA, b, docB);
  }

  /** The same, for listings of one rank. */
  public static int compareIds(Segment a, int docA, Segment b, int docB) {
    return a.ids.compare(docA, b.ids, docB);
  }

  /** The {@linkplain BytesColumn#head head} of a listing's id. */
  public long idHead(int doc) {
    return ids.head(Objects.checkIndex(doc, size));
  }

  /**
   * The first doc that comes strictly after this key in rank order, or {@link #size()}. An empty id
   * gives the first doc whose rank is at most {@code rank}.
   */
  public int firstAfter(long rank, BytesRef id) {
    return firstAfter(rank, id, 0, size);
  }

  /** The same, given that it lies between two docs, both included. */
  public int firstAfter(long rank, BytesRef id, int least, int most) {
    int low = least;
    int high = most;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long there = ranks.get(middle);
      if (there < rank
          || (there == rank
              && (id.length == 0 || ids.compare(middle, id.bytes, id.offset, id.length) > 0))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The term's postings, or null if no listing here has it. A miss is cheap. */
  public @Nullable Postings postings(Term term) {
    return dictionary.postings(term);
  }

  /** The values as they were written. A snapshot reads {@link LiveSegment#numbers}. */
  public WrittenNumbers numbers(Field field) {
    return Objects.requireNonNull(numbers[field.ordinal()], "not a numeric field");
  }

  public KeywordColumn keywords(Field field) {
    return Objects.requireNonNull(keywords[field.ordinal()], "not a keyword field");
  }

  public VectorColumn vectors(Field field) {
    return Objects.requireNonNull(vectors[field.ordinal()], "not a vector field");
  }

  /** What makes a {@link #stored} listing whole. */
  public Overlay vectorsOf(int doc) {
    return schema.vectorFields().isEmpty()
        ? Overlay.EMPTY
        : Overlay.restoring(
            schema.vectorFields(),
            field -> vectors(field).has(doc) ? vectors(field).stored(doc) : null);
  }

  public Headlines headlines() {
    return headlines;
  }

  /** Checks every block of the file. */
  public void verify() {
    bytes.verifyAll();
  }

  /** Loads it into an arena, however much memory that takes. */
  public Segment load(Arena arena) {
    bytes.load((sizeBytes, _) -> HugePages.allocate(sizeBytes, arena));
    return this;
  }

  /** The same, through a {@link CheckedBytes#reader}. */
  Segment reader() {
    return through(bytes.reader());
  }

  /** The same, through some other reader of its bytes. */
  Segment through(CheckedBytes reader) {
    return new Segment(reader, schema, heritage, crowdedIds);
  }

  /** See {@link Listing#isLarge}. */
  public boolean isLarge(int doc) {
    return large.get(Objects.checkIndex(doc, size)) != 0;
  }

  public Schema schema() {
    return schema;
  }

  public CheckedBytes bytes() {
    return bytes;
  }

  /**
   * What searches keep about this segment. It is kept only if its bytes are {@linkplain
   * CheckedBytes#isLasting lasting}: each reader of any other has its own.
   */
  public SegmentCache cache() {
    return cache;
  }

  /**
   * Where all its readers keep what is {@link SegmentCache.Heritable}, which points to none of its
   * memory.
   */
  public SegmentCache heritage() {
    return heritage;
  }

  public TermDictionary dictionary() {
    return dictionary;
  }

  HashIndex idIndex() {
    return idIndex;
  }

  BytesColumn ids() {
    return ids;
  }

  /** What the stored listings of a range of docs take in the file. */
  public long storedBytes(int from, int to) {
    Objects.checkFromToIndex(from, to, size);
    return stored.offsetOf(to) - stored.offsetOf(from);
  }

  StoredListings listings() {
    return stored;
  }

  public TermDictionary.Cursor terms() {
    return dictionary.cursor();
  }

  private static WrittenNumbers[] openNumbers(Varints.Reader contents, Schema schema, int size) {
    WrittenNumbers[] columns = new WrittenNumbers[schema.fields().size()];
    for (Field field : schema.fields()) {
      if (field.type().isNumeric()) {
        columns[field.ordinal()] = new WrittenNumbers(contents, size);
      }
    }
    return columns;
  }

  private static void expect(Varints.Reader contents, long expected, String what) {
    long found = contents.nextLong();
    if (found != expected) {
      throw new IllegalArgumentException(
          "%s has %s %d, not %d".formatted(contents.bytes().name(), what, found, expected));
    }
  }
}
