package tessera.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.exc.InvalidDefinitionException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A test of a listing, for a {@link Query} or an {@link Operation}. Immutable.
 *
 * <p>A field is one of the schema, or one attribute as {@code "specs.colour"}.
 */
public final class Filter {
  /** A bean with no property would be sent as a range without bounds. */
  private static final JsonMapper STRICT =
      Reply.JSON.rebuild().enable(SerializationFeature.FAIL_ON_EMPTY_BEANS).build();

  @JsonValue private final ObjectNode entry;

  private Filter(String name, Object operand) {
    try {
      entry = STRICT.createObjectNode().set(name, STRICT.valueToTree(operand));
    } catch (InvalidDefinitionException unsendable) {
      throw new IllegalArgumentException(name + ": a value cannot be sent as JSON", unsendable);
    }
  }

  /** The field has any of the values: strings, numbers, booleans, times or {@link Range}s. */
  public static Filter where(String field, Object... anyOf) {
    return where(field, Arrays.asList(anyOf));
  }

  public static Filter where(String field, Collection<?> anyOf) {
    return new Filter(field, anyOf);
  }

  /** The field has each of the values, of which there must be at least one. */
  public static Filter hasAll(String field, Object... values) {
    return hasAll(field, Arrays.asList(values));
  }

  public static Filter hasAll(String field, Collection<?> values) {
    return new Filter(field, Map.of("all", values));
  }

  /** The field has a value. */
  public static Filter exists(String field) {
    return new Filter(field, Map.of("exists", true));
  }

  /** A searched field has each of the words, in any order. */
  public static Filter words(String field, String words) {
    return new Filter(field, Map.of("words", words));
  }

  /** A searched field has the words side by side. */
  public static Filter phrase(String field, String words) {
    return new Filter(field, Map.of("phrase", words));
  }

  /** A point field is within so many kilometres. A sort or a ramp by it goes by the distance. */
  public static Filter near(String field, double latitude, double longitude, double km) {
    ObjectNode circle = Reply.JSON.createObjectNode();
    circle.putArray("near").add(latitude).add(longitude);
    return new Filter(field, circle.put("km", km));
  }

  public static Filter and(Filter... filters) {
    return new Filter("$and", filters);
  }

  public static Filter or(Filter... filters) {
    return new Filter("$or", filters);
  }

  public static Filter not(Filter filter) {
    return new Filter("$not", filter);
  }

  /** Its JSON. */
  @Override
  public String toString() {
    return entry.toString();
  }
}
