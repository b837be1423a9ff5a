package tessera.index.schema;

import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * One field of the schema.
 *
 * @param ordinal its index in {@link Schema#fields()}
 * @param searched whether {@code q} looks for words in it
 * @param headline whether its words count towards the first tier of {@code best_match}
 * @param places the decimal places of a {@link FieldType#DECIMAL}, else 0
 */
public record Field(
    int ordinal, String name, FieldType type, boolean searched, boolean headline, int places) {
  /**
   * Reads a JSON value of this numeric field as a long that sorts as the value does.
   *
   * @throws tessera.index.Refusal if a listing may not hold that value here
   */
  public long sortable(JsonNode value) {
    throw new UnsupportedOperationException();
  }

  /** The least sortable value that is above the bound, or equal if inclusive; empty if none is. */
  public OptionalLong lowerBound(JsonNode bound, boolean inclusive) {
    throw new UnsupportedOperationException();
  }

  /**
   * The greatest sortable value that is below the bound, or equal if inclusive; empty if none is.
   */
  public OptionalLong upperBound(JsonNode bound, boolean inclusive) {
    throw new UnsupportedOperationException();
  }
}
