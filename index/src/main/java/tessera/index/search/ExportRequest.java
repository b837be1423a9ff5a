package tessera.index.search;

import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** A valid export. Immutable. */
public final class ExportRequest {
  /**
   * Reads the members {@code q}, {@code filter}, {@code exclude}, {@code fields} and {@code part}.
   * The caller removes those that choose the snapshot, and {@code after}.
   *
   * @param body an object, parsed with exact decimals ({@code USE_BIG_DECIMAL_FOR_FLOATS})
   * @throws tessera.index.Refusal naming the member and the cause
   */
  public static ExportRequest parse(JsonNode body, Schema schema) {
    throw new UnsupportedOperationException();
  }

  /**
   * Reads back what {@link Place#encode()} gave.
   *
   * @throws tessera.index.Refusal if the bytes are no place, or one of another query or part
   */
  public Place place(byte[] encoded) {
    throw new UnsupportedOperationException();
  }
}
