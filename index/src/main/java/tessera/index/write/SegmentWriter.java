package tessera.index.write;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BytesColumn;
import tessera.index.io.HashIndex;
import tessera.index.io.OffHeapBuffer;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.Packed;
import tessera.index.io.Scratch;
import tessera.index.io.SegmentOutput;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.segment.Headlines;
import tessera.index.segment.Segment;
import tessera.index.segment.StoredListings;
import tessera.index.terms.Term;
import tessera.index.text.Analysis;
import tessera.index.vector.VectorColumn;

/**
 * Writes a segment in one pass, for a flush and a merge alike. The bytes depend on nothing but the
 * listings. {@link SegmentOutput} frames these sections, and {@link tessera.index.segment.Segment}
 * opens them in turn:
 *
 * <pre>
 * identity   contents only: {@link Analysis#version}, schema fingerprint, listing count
 * stored     contents: codec, 1 for packed values; then the {@link StoredListings}
 * ids        a {@link BytesColumn}, and a {@link HashIndex} from an id to its doc
 * headlines  from format 6 on: the {@link Headlines}
 * large      {@link Packed} 1 for each listing near the size limit; of no width if none is
 * numbers    for each numeric field, its {@linkplain NumericValues#write column}
 * vectors    for each vector field, its {@link VectorColumn}
 * unused     contents only: an offset, at which format 4 had a section
 * words      the {@linkplain PostingsWriter lists} of words
 * keywords   for each keyword field, its lists and its {@linkplain KeywordColumnWriter column}
 * terms      the {@linkplain TermDictionaryWriter dictionary}
 * </pre>
 */
public final class SegmentWriter {
  /** A posting is a doc and one more bit, in a non-negative int. */
  static final int MAX_SIZE = 1 << 30;

  private final SegmentSource source;
  private final Schema schema;
  private final SegmentOutput out;
  private final Scratch scratch;
  private final int size;

  private SegmentWriter(SegmentSource source, Schema schema, SegmentOutput out, Scratch scratch) {
    this.source = source;
    this.schema = schema;
    this.out = out;
    this.scratch = scratch;
    this.size = source.size();
  }

  public static void write(
      SegmentSource source, Schema schema, int format, OutputStream out, Scratch scratch)
      throws IOException {
    checkSize(source.size());
    try (Arena arena = scratch.newArena()) {
      new SegmentWriter(source, schema, new SegmentOutput(out, format, arena), scratch)
          .write(arena);
    }
  }

  static int checkSize(long size) {
    if (size < 1 || size > MAX_SIZE) {
      throw new IllegalArgumentException("a segment cannot hold " + size + " listings");
    }
    return (int) size;
  }

  private void write(Arena lasting) throws IOException {
    out.describe(schema.analysis().version());
    out.describe(schema.fingerprint());
    out.describe(size);
    OffHeapLongs starts = OffHeapLongs.allocate(size + 1L, lasting);
    out.describe(Segment.PACKED_VALUES);
    StoredListings.write(out, size, source::stored, starts);
    inOwnArena(arena -> writeIds(starts, arena));
    if (out.version() >= Headlines.FIRST_FORMAT) {
      Headlines.write(out, size, source::headline, starts);
    }
    writeLarge();
    writeNumbers();
    for (Field field : schema.vectorFields()) {
      inOwnArena(
          arena ->
              VectorColumn.write(
                  out, size, source.vectors(field), schema.codebook(field), starts, arena));
    }
    out.describe(out.offset());
    writeTerms(lasting);
    out.finish();
  }

  private void inOwnArena(IOConsumer<Arena> step) throws IOException {
    try (Arena arena = scratch.newArena()) {
      step.accept(arena);
    }
  }

  private void writeIds(OffHeapLongs starts, Arena arena) throws IOException {
    OffHeapBuffer hashes = new OffHeapBuffer(arena, scratch);
    IntFunction<BytesRef> hashedIds =
        doc -> {
          BytesRef id = source.id(doc);
          hashes.addLong(HashIndex.hash(id.bytes, id.offset, id.length));

          return id;
        };
    BytesColumn.write(out, size, hashedIds, starts);
    HashIndex.Writer index = new HashIndex.Writer(hashes, arena);
    index.sortCrowds(this::compareDistinct);
    index.write(out, 0);
  }

  private int compareDistinct(int doc, int otherDoc) {
    BytesRef id = BytesRef.deepCopyOf(source.id(doc));
    int order = id.compareTo(source.id(otherDoc));
    if (order == 0) {
      throw new IllegalArgumentException("two listings have the id " + id.utf8ToString());
    }
    return order;
  }

  private void writeLarge() throws IOException {
    boolean any = IntStream.range(0, size).anyMatch(source::isLarge);
    Packed.write(out, size, any ? 1 : 0, doc -> source.isLarge(doc) ? 1 : 0);
  }

  private void writeNumbers() throws IOException {

    for (Field field : schema.fields()) {
      if (field.type().isNumeric()) {
        boolean isRank = field.equals(schema.rank());
        inOwnArena(arena -> new NumericValues(source, field, arena).write(out, isRank));
      }
    }
  }

  private void writeTerms(Arena arena) throws IOException {
    var dictionary = new TermDictionaryWriter(new PostingsWriter(out, size), arena, scratch);
    KeywordColumnWriter column = new KeywordColumnWriter(size, arena, scratch);
    PostingList postings = new PostingList(size, arena);
    BytesRef key = source.nextTerm(postings);
    for (Field field : schema.fields()) {
      key = writeTermsOf(field, key, postings, dictionary, column);
      if (field.type().hasKeywords()) {
        column.finish(out, dictionary.termCount());
      }
    }
    if (key != null) {
      throw new IllegalArgumentException("a listing was analysed for another schema");
    }
    dictionary.finish(out);
  }

  /** Writes the field's terms from this one on, and returns the next field's first. */
  private @Nullable BytesRef writeTermsOf(
      Field field,
      @Nullable BytesRef first,
      PostingList postings,
      TermDictionaryWriter dictionary,
      KeywordColumnWriter column)
      throws IOException {
    BytesRef key = first;
    for (; key != null && Term.kindOf(key) == field.ordinal(); key = source.nextTerm(postings)) {
      dictionary.add(key, postings);
      if (field.type().hasKeywords()) {
        column.add(postings);
      }
    }
    return key;
  }
}
