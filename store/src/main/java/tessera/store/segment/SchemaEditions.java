package tessera.store.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.schema.Schema;
import tessera.store.file.HeaderFormat;

/**
 * The same listings indexed twice, at the same positions: for the schema in force when they were
 * written, and for the one that was to follow. Deletes and patches name positions, so one journal
 * serves both, and a snapshot changes schema by reading the other edition.
 *
 * <pre>
 * editions = segment segment stamp(the length of the first, the fingerprint of the second's schema,
 *                                  the {@link RetypedFields} fields if there are any)
 * </pre>
 */
public record SchemaEditions(
    CheckedBytes first, CheckedBytes second, long secondSchema, RetypedFields retyped) {
  private static final HeaderFormat FOOTER = new HeaderFormat(0x44455354, 1, 2); // "TSED"
  private static final HeaderFormat RETYPED_FOOTER = new HeaderFormat(0x54455354, 1, 3); // "TSET"

  /** Ends the two segments that have just been written. */
  public static void finish(OutputStream out, long firstBytes, Schema first, Schema second)
      throws IOException {
    long retyped = RetypedFields.between(first, second).bits();
    out.write(
        retyped == 0
            ? FOOTER.encode(firstBytes, second.fingerprint())
            : RETYPED_FOOTER.encode(firstBytes, second.fingerprint(), retyped));
  }

  /** Null if the bytes are just one segment. */
  static @Nullable SchemaEditions of(
      MemorySegment bytes, Function<MemorySegment, CheckedBytes> open) {
    HeaderFormat stamp = RETYPED_FOOTER.decodeFooter(bytes).isPresent() ? RETYPED_FOOTER : FOOTER;
    long end = bytes.byteSize() - stamp.sizeBytes();
    return stamp
        .decodeFooter(bytes)
        .map(
            footer ->
                new SchemaEditions(
                    open.apply(bytes.asSlice(0, footer[0])),
                    open.apply(bytes.asSlice(footer[0], end - footer[0])),
                    footer[1],
                    new RetypedFields(footer.length > 2 ? footer[2] : 0)))
        .orElse(null);
  }

  public boolean secondIsFor(Schema schema) {
    return secondSchema == schema.fingerprint();
  }
}
