package tessera.index.search.request;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The members of a request. One that is {@code null} is as good as absent. */
final class RequestBody {
  private static final int MAX_NAMES = 1_000;

  /** It has the models that a formula may name. */
  final Ranking ranking;

  private final JsonNode object;

  RequestBody(JsonNode object, List<String> known) {
    this(object, known, Ranking.NONE);
  }

  RequestBody(JsonNode object, List<String> known, Ranking ranking) {
    this.ranking = ranking;
    require(object.isObject(), "the body must be a JSON object");
    for (String name : object.propertyNames()) {
      if (!known.contains(name)) {
        throw INVALID_REQUEST.because("unknown member " + Json.excerpt(name));
      }
    }
    this.object = object;
  }

  private RequestBody(ObjectNode object, Ranking ranking) {
    this.ranking = ranking;
    this.object = object;
  }

  /** Reads a member, putting its name before any refusal. */
  <T> Optional<T> read(String name, Function<JsonNode, T> reader) {
    JsonNode value = object.get(name);
    if (value == null || value.isNull()) {
      return Optional.empty();
    }
    try {
      return Optional.of(reader.apply(value));
    } catch (Refusal refusal) {
      throw refusal.at(name);
    }
  }

  /** As {@link #read}, with a reader that suits {@link RecurringMembers#meaningOf}. */
  <T> Optional<T> readOnce(
      String name, Schema schema, @Nullable Object defaults, Function<JsonNode, T> reader) {
    var terms = new RecurringMembers.Terms(name, schema, defaults);
    return read(name, value -> RecurringMembers.meaningOf(value, terms, reader));
  }

  /** The same request with just some of its members. */
  RequestBody only(String... names) {
    ObjectNode some = Json.MAPPER.createObjectNode().setAll((ObjectNode) object);
    return new RequestBody(some.retain(names), ranking);
  }

  /** The same request with these members too, where it has none of the name. */
  RequestBody withDefaults(ObjectNode defaults) {
    ObjectNode all = Json.MAPPER.createObjectNode().setAll((ObjectNode) object);
    defaults.forEachEntry((name, usual) -> all.set(name, read(name, own -> own).orElse(usual)));
    return new RequestBody(all, ranking);
  }

  Optional<Projection> fields(Schema schema) {
    return readOnce("fields", schema, null, names -> Projection.of(names(names), schema));
  }

  static String string(JsonNode value) {
    require(value.isString(), "must be a string");
    require(UnicodeUtil.validUTF16String(value.stringValue()), "holds half of a surrogate pair");
    return value.stringValue();
  }

  static boolean flag(JsonNode value) {
    require(value.isBoolean(), "must be true or false");
    return value.booleanValue();
  }

  static int integer(JsonNode value, int min, int max) {
    if (!isInteger(value, min, max)) {
      throw INVALID_REQUEST.because("must be an integer from " + min + " to " + max);
    }
    return value.intValue();
  }

  static boolean isInteger(JsonNode value, int min, int max) {
    return value.isIntegralNumber()
        && value.canConvertToInt()
        && value.intValue() >= min
        && value.intValue() <= max;
  }

  static List<String> names(JsonNode list) {
    require(list.isArray(), "must be a list of field names");
    if (list.size() > MAX_NAMES) {
      throw TOO_LARGE.because("may name up to " + MAX_NAMES + " fields");
    }
    List<String> names = new ArrayList<>(list.size());
    for (JsonNode name : list) {
      require(name.isString(), "must be a list of field names");
      names.add(string(name));
    }
    return names;
  }

  /** An integer stands for its digits, as it does in a listing. */
  static List<String> ids(JsonNode list, int max) {
    require(list.isArray(), "must be a list of ids");
    if (list.size() > max) {
      throw TOO_LARGE.because("may hold up to " + max + " ids");
    }
    List<String> ids = new ArrayList<>(list.size());
    for (JsonNode id : list) {
      ids.add(id(id));
    }
    return ids;
  }

  static String id(JsonNode id) {
    require(id.isString() || id.isIntegralNumber(), "an id must be a string or an integer");
    return id.isString() ? string(id) : id.asString();
  }

  static Field field(String name, Schema schema) {
    return schema.field(name).orElseThrow(() -> badField(name, "is not in the schema"));
  }

  /** As {@link #field}, but it may also be one attribute, named as {@code FIELD.NAME}. */
  static Field fieldOrAttribute(String name, Schema schema) {
    return Attributes.resolve(name, schema).orElseGet(() -> field(name, schema));
  }

  static Refusal badField(String name, String cause) {
    return INVALID_REQUEST.because(cause).at("field " + Json.excerpt(name));
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because(otherwise);
    }
  }

  static List<Field> searchedFields(JsonNode names, Schema schema) {
    List<Field> fields = names(names).stream().distinct().map(name -> field(name, schema)).toList();
    for (Field field : fields) {
      if (!field.searched()) {
        throw badField(field.name(), "is not searched");
      }
    }
    return fields;
  }
}
