package tessera.index.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.ShortBytes;
import tessera.index.listing.Listing;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.terms.Term;
import tessera.index.text.FieldWords;
import tessera.index.text.HeadlineSplitter;
import tessera.index.vector.StoredVector;

/**
 * A listing, analysed and ready for a segment. Immutable, so many threads can prepare them at once.
 */
public final class Document {
  /**
   * No listing's {@link #buildBytes} are known to be more than so many times its {@link #weight}.
   */
  public static final int WORST_GROWTH = 1_000;

  /** If every term is new: its share of {@link TermOccurrences}, and of what sorts the terms. */
  private static final int OCCURRENCE_BYTES = 64;

  private static final long MAX_BUILD_BYTES = HeapBudget.OF_THIS_JVM.indexingBytes();

  /** A u16: the length of the key that follows times two, plus its headline bit. */
  static final int TERM_HEADER_BYTES = Character.BYTES;

  /** The processor fetches the rest of a longer array by itself. */
  private static final int LINES_FETCHED = 8;

  private static final StoredVector[] NO_VECTORS = {};

  static final Comparator<Document> RANK_ORDER =
      (a, b) ->
          a.rank != b.rank
              ? Long.compare(b.rank, a.rank)
              : a.idStart != b.idStart
                  ? Long.compareUnsigned(a.idStart, b.idStart)
                  : Arrays.compareUnsigned(a.id(), b.id());

  private final Listing listing;
  private final byte[] id;
  private final byte[] packed;
  private final boolean large;

  /** By ordinal. Empty if the schema has no vector field. */
  private final @Nullable StoredVector[] vectors;

  private final long rank;

  /** The id's first eight bytes, which settle most ties of rank without a cache miss. */
  private final long idStart;

  /** By ordinal, two entries each: 1 if the field has a value, and that value. */
  private final long[] numbers;

  private final BytesRefBuilder terms = new BytesRefBuilder();
  private final BytesRefBuilder headline = new BytesRefBuilder();
  private final long buildBytes;
  private int termCount;

  private Document(Listing listing, Schema schema) {
    this.listing = listing;
    id = listing.id();
    idStart = Long.reverseBytes(ShortBytes.word(Arrays.copyOf(id, Long.BYTES), 0));
    packed = listing.packed();
    large = listing.isLarge();
    vectors = schema.vectorFields().isEmpty() ? NO_VECTORS : placedVectors(listing, schema);
    numbers = new long[2 * schema.fields().size()];
    ShortBytes.reserve(terms, listing.stored().length * 5 / 4); // Enough for most text.
    setNumber(schema.rank(), 0);
    HeadlineSplitter splitter = new HeadlineSplitter(schema.analysis(), headline);
    listing.visit(
        new Listing.Visitor() {
          @Override
          public void string(Field field, BytesRef value) {
            addTerms(field, value, schema);
            if (field.headline()) {
              if (schema.isIndexedByField()) {
                splitter.enterField(field.ordinal());
              }
              splitter.add(value, field.type() == FieldType.TEXT);
            }
          }

          @Override
          public void number(Field field, long sortable) {
            setNumber(field, sortable);
          }
        });
    rank = number(schema.rank()).orElseThrow();
    buildBytes =
        (long) HeapBudget.BUILD_COPIES * (listing.stored().length + headline.length())
            + (long) Long.BYTES * numbers.length
            + termsBuildBytes();
    if (buildBytes > MAX_BUILD_BYTES) {
      throw Refusal.Code.TOO_LARGE.because(
          "indexing the listing \"%s\" would take over %d MiB, a third of the primary's heap"
              .formatted(new String(id, UTF_8), MAX_BUILD_BYTES >> 20));
    }
  }

  /** Throws {@code too_large} if the heap could not index it even alone. */
  public static Document of(Listing listing, Schema schema) {
    return new Document(listing, schema);
  }

  /** A listing's stored bytes, counted twice if each word is indexed twice. */
  public static long weight(Listing listing, Schema schema) {
    return (schema.isIndexedByField() ? 2L : 1L) * listing.stored().length;
  }

  public Listing listing() {
    return listing;
  }

  /** About the most heap that it takes while its segment is built. */
  public long buildBytes() {
    return buildBytes;
  }

  /** Whether its terms are so much larger than it that they are better made again than kept. */
  public boolean isSwollen() {
    return terms.length() > 4 * listing.stored().length;
  }

  byte[] id() {
    return id;
  }

  /** See {@link Listing#packed}. */
  public byte[] packed() {
    return packed;
  }

  /** Its listing as a segment stores it. */
  BytesRef stored() {
    return vectors.length == 0 ? new BytesRef(packed) : Listing.withoutVectors(packed);
  }

  @Nullable StoredVector vector(Field field) {
    return vectors[field.ordinal()];
  }

  /** Its {@link tessera.index.text.HeadlineTokens}. */
  BytesRef headline() {
    return headline.get();
  }

  boolean isLarge() {
    return large;
  }

  OptionalLong number(Field field) {
    int at = 2 * field.ordinal();
    return numbers[at] == 0 ? OptionalLong.empty() : OptionalLong.of(numbers[at + 1]);
  }

  /** Each term as a header and a {@link Term} key, repeats included; then some slack. */
  byte[] terms() {
    return terms.bytes();
  }

  int termCount() {
    return termCount;
  }

  /** Brings the terms of some documents into the cache. See {@link PrefetchBatch}. */
  static void fetchTerms(Document[] documents, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += loadFirstLines(documents[i].terms());
    }
    PrefetchBatch.keep(sum);
  }

  /** The same for their ids, numbers and packed listings. */
  static void fetchValues(Document[] documents, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      Document each = documents[i];
      sum += each.id[0] + (int) each.numbers[each.numbers.length - 1] + loadFirstLines(each.packed);
    }
    PrefetchBatch.keep(sum);
  }

  /** The same for their headlines' tokens. */
  static void fetchHeadlines(Document[] documents, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      BytesRef tokens = documents[i].headline();
      sum += tokens.length == 0 ? 0 : tokens.bytes[0] + tokens.bytes[tokens.length - 1];
    }
    PrefetchBatch.keep(sum);
  }

  private static int loadFirstLines(byte[] bytes) {
    int sum = 0;
    for (int line = 0; line < LINES_FETCHED; line++) {
      sum += bytes[Math.min(line * PrefetchBatch.LINE_BYTES, bytes.length - 1)];
    }
    return sum;
  }

  static int keyLength(byte[] terms, int headerOffset) {
    return Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(terms, headerOffset)) >>> 1;
  }

  static int headlineBit(byte[] terms, int headerOffset) {
    return terms[headerOffset] & 1;
  }

  private static @Nullable StoredVector[] placedVectors(Listing listing, Schema schema) {
    @Nullable StoredVector[] placed = new StoredVector[schema.fields().size()];
    for (Field field : schema.vectorFields()) {
      StoredVector vector = listing.vector(field);
      placed[field.ordinal()] = vector == null ? null : vector.placedIn(schema.codebook(field));
    }
    return placed;
  }

  private long termsBuildBytes() {
    return (long) OCCURRENCE_BYTES * termCount + 3L * terms.length();
  }

  private void setNumber(Field field, long sortable) {
    numbers[2 * field.ordinal()] = 1;
    numbers[2 * field.ordinal() + 1] = sortable;
  }

  private void addTerms(Field field, BytesRef value, Schema schema) {
    if (field.type().hasKeywords()) {
      addTerm(field.ordinal(), value, false);
    }
    if (field.searched()) {
      Consumer<BytesRef> words = word -> addTerm(Term.WORD, word, field.headline());
      schema
          .analysis()
          .indexWordsDespiteFaults(
              value,
              field.language(),
              schema.isIndexedByField() ? alsoMarked(field, words) : words);
    }
  }

  private static Consumer<BytesRef> alsoMarked(Field field, Consumer<BytesRef> words) {
    BytesRefBuilder marked = new BytesRefBuilder();
    marked.copyChars(FieldWords.markOf(field.ordinal()));
    return word -> {
      words.accept(word);
      marked.setLength(FieldWords.MARK_LENGTH);
      marked.append(word);
      words.accept(marked.get());
    };
  }

  private void addTerm(int kind, BytesRef text, boolean headline) {
    if (termsBuildBytes() > MAX_BUILD_BYTES) {
      return; // It will be refused. Throwing here would count as a fault of the analysis.
    }
    int keyLength = Objects.checkIndex(Term.KIND_BYTES + text.length, Short.MAX_VALUE);
    int header = (keyLength << 1) | (headline ? 1 : 0);
    int at = terms.length();
    int textAt = at + TERM_HEADER_BYTES + Term.KIND_BYTES;
    byte[] bytes = ShortBytes.reserve(terms, TERM_HEADER_BYTES + keyLength);
    BitUtil.VH_LE_SHORT.set(bytes, at, (short) header);
    bytes[at + TERM_HEADER_BYTES] = (byte) kind;
    if (text.offset + text.length + ShortBytes.SLACK <= text.bytes.length) {
      ShortBytes.copy(text.bytes, text.offset, bytes, textAt, text.length);
    } else {
      System.arraycopy(text.bytes, text.offset, bytes, textAt, text.length);
    }
    terms.setLength(textAt + text.length);
    termCount++;
  }
}
