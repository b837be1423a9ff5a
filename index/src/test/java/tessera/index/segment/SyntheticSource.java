package tessera.index.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import tessera.index.io.Scratch;
import tessera.index.io.ShortBytes;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;
import tessera.index.terms.Term;
import tessera.index.vector.VectorSource;
import tessera.index.write.SegmentSource;
import tessera.index.write.SegmentWriter;

/**
 * Made-up postings and stored bytes, for segments larger than real listings could fill in a test.
 */
final class SyntheticSource implements SegmentSource {
  /** One at even docs, and absent at odd ones. */
  static final Field STOCK = RandomListings.SCHEMA.field("stock").orElseThrow();

  private final int size;
  private final List<PostingsModel> words;
  private final IntFunction<BytesRef> stored;
  private int wordsRead;

  SyntheticSource(int size, List<PostingsModel> words, IntFunction<BytesRef> stored) {
    this.size = size;
    this.words = words;
    this.stored = stored;
  }

  static Term word(int number) {
    return Term.word(bigEndian(number));
  }

  static BytesRef bigEndian(int number) {
    return new BytesRef(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }

  void writeTo(OutputStream out) throws IOException {
    SegmentWriter.write(this, RandomListings.SCHEMA, Segment.FORMAT, out, Scratch.IN_MEMORY);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public BytesRef id(int doc) {
    return bigEndian(doc);
  }

  @Override
  public BytesRef stored(int doc) {
    return stored.apply(doc);
  }

  @Override
  public BytesRef headline(int doc) {
    return new BytesRef();
  }

  @Override
  public VectorSource vectors(Field field) {
    return new VectorSource.Placed(_ -> null);
  }

  @Override
  public boolean isLarge(int doc) {
    return false;
  }

  @Override
  public OptionalLong number(Field field, int doc) {
    if (field.equals(RandomListings.SCHEMA.rank())) {
      return OptionalLong.of(-doc);
    }
    return field.equals(STOCK) && doc % 2 == 0 ? OptionalLong.of(1) : OptionalLong.empty();
  }

  @Override
  public BytesRef nextTerm(PostingList postings) {
    if (wordsRead == words.size()) {
      return null;
    }
    PostingsModel model = words.get(wordsRead);
    postings.clear();
    model.members().stream()
        .forEach(at -> postings.add(PostingList.posting(at, model.headline().get(at) ? 1 : 0)));
    byte[] key = word(wordsRead++).key();
    return new BytesRef(Arrays.copyOf(key, key.length + ShortBytes.SLACK), 0, key.length);
  }
}
