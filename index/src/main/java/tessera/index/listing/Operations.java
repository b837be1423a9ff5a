package tessera.index.listing;

import java.util.List;
import tessera.index.schema.Schema;

/** Reads and validates the NDJSON body of a write. */
public final class Operations {
  public static final int MAX_LINES = 10_000;
  public static final int MAX_BATCH_BYTES = 32 << 20;
  public static final int MAX_LISTING_BYTES = 1 << 20;

  private Operations() {}

  /**
   * Returns at least one operation, or throws a {@link tessera.index.Refusal} naming line and
   * field.
   */
  public static List<Operation> parse(byte[] ndjson, Schema schema) {
    throw new UnsupportedOperationException();
  }

  /**
   * Rewrites a request to {@code /v1/listings/{id}} as a batch of one line.
   *
   * @param verb {@code put}, {@code patch} or {@code delete}
   * @param body a JSON object, whose {@code id}, if it has one, must agree; ignored for a delete
   */
  public static byte[] batchOfOne(String verb, String id, byte[] body) {
    throw new UnsupportedOperationException();
  }
}
