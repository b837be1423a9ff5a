package tessera.index.write;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.VectorSource;

/**
 * Segments that hold plain rows in place of listings. They have no terms, and are looked up by id,
 * deleted from and merged like any other.
 */
public final class RowSegments {
  public static final Schema SCHEMA =
      Schema.parse("{\"fields\": {\"rank\": {\"type\": \"integer\"}}, \"rank\": \"rank\"}");

  /** That of their positions. */
  public static final Comparator<Row> RANK_ORDER =
      (a, b) ->
          a.rank != b.rank ? Long.compare(b.rank, a.rank) : Arrays.compareUnsigned(a.id, b.id);

  /** Its bytes are what {@link tessera.index.segment.Segment#stored} gives back. */
  public record Row(byte[] id, long rank, byte[] bytes) {}

  private RowSegments() {}

  /** The rows have distinct ids and come in any order. There is at least one. */
  public static byte[] build(List<Row> rows, int format) {
    List<Row> sorted = rows.stream().sorted(RANK_ORDER).toList();
    return SegmentBuilder.build(new RowSource(sorted), SCHEMA, format, 64L * rows.size());
  }

  private record RowSource(List<Row> rows) implements SegmentSource {
    @Override
    public int size() {
      return rows.size();
    }

    @Override
    public BytesRef id(int doc) {
      return new BytesRef(rows.get(doc).id);
    }

    @Override
    public BytesRef stored(int doc) {
      return new BytesRef(rows.get(doc).bytes);
    }

    @Override
    public BytesRef headline(int doc) {
      return new BytesRef();
    }

    @Override
    public OptionalLong number(Field field, int doc) {
      return OptionalLong.of(rows.get(doc).rank);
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
    public @Nullable BytesRef nextTerm(PostingList postings) {
      return null;
    }
  }
}
