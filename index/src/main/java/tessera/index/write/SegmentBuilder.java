package tessera.index.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import tessera.index.io.Scratch;
import tessera.index.schema.Schema;

/** Builds the small segment of one flush, in memory. */
public final class SegmentBuilder {
  private static final int USUAL_LISTING_BYTES = 768;
  private static final int MAX_FIRST_GUESS_BYTES = 64 << 20;

  private SegmentBuilder() {}

  /** The documents have distinct ids and come in any order. There is at least one. */
  public static byte[] build(List<Document> documents, Schema schema, int format) {
    return build(
        new FlushSource(documents), schema, format, (long) documents.size() * USUAL_LISTING_BYTES);
  }

  static byte[] build(SegmentSource source, Schema schema, int format, long guessBytes) {
    var out = new ByteArrayOutputStream((int) Math.min(guessBytes, MAX_FIRST_GUESS_BYTES));
    try {
      SegmentWriter.write(source, schema, format, out, Scratch.IN_MEMORY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
