package tessera.index.search;

import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** A valid search. Immutable. */
public final class SearchRequest {
  /**
   * Reads the members {@code q}, {@code filter}, {@code exclude}, {@code sort}, {@code limit},
   * {@code fields}, {@code facets}, {@code facet_limit} and {@code count_up_to}. The caller removes
   * those that choose the snapshot, and {@code after}.
   *
   * @param body an object, parsed with exact decimals ({@code USE_BIG_DECIMAL_FOR_FLOATS})
   * @throws tessera.index.Refusal naming the member and the cause
   */
  public static SearchRequest parse(JsonNode body, Schema schema) {
    throw new UnsupportedOperationException();
  }

  /** Whether this asks for far more than a shopper's page, and so should not queue among those. */
  public boolean isHeavy() {
    throw new UnsupportedOperationException();
  }

  /**
   * Reads back what {@link Place#encode()} gave.
   *
   * @throws tessera.index.Refusal if the bytes are no place, or one of another query or sort
   */
  public Place place(byte[] encoded) {
    throw new UnsupportedOperationException();
  }
}
