package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The value of one schema field in one listing.
 *
 * @param kept what comes back for it, which only for a vector is not what was given
 * @param terms its words if the field is searched, and its exact values if it is a keyword
 * @param number what it is compared by, if the field is numeric
 */
record Cell(JsonNode given, JsonNode kept, List<Term> terms, @Nullable BigDecimal number) {
  Cell(JsonNode given, List<Term> terms, @Nullable BigDecimal number) {
    this(given, given, terms, number);
  }
}
