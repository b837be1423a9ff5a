package tessera.cli;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.client.Query;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** The options by which a search or an export chooses its listings, fields and snapshot. */
final class QueryOptions {
  private static final Pattern CONDITION =
      Pattern.compile("(?s)\\s*([^<>=\\s][^<>=]*?)\\s*([<>]=?|=)(.*)");
  private static final Pattern FOREIGN_OPERATOR = Pattern.compile("[^<>=]*(!=|==|<>)");
  private static final Map<String, String> BOUNDS =
      Map.of("<", "lt", "<=", "lte", ">", "gt", ">=", "gte");

  @Option(names = "--in", split = ",", paramLabel = "FIELD", description = "Search only these.")
  @Nullable List<String> in;

  @Option(names = "--prefix", description = "The last word may be the start of a word.")
  boolean prefix;

  @Option(names = "--typos", description = "Words may be slightly misspelt.")
  @Nullable Boolean typos;

  @Option(names = "--match", paramLabel = "all|most", description = "Of the words. Default: all.")
  @Nullable String match;

  @Option(
      names = "--filter",
      paramLabel = "CONDITION",
      description = "Such as brand=Acme or 'price<50'. Of one field's values, any will do.")
  List<String> filters = new ArrayList<>();

  @Option(names = "--exclude", paramLabel = "CONDITION", description = "Leave out what meets this.")
  List<String> exclusions = new ArrayList<>();

  @Option(
      names = "--fields",
      split = ",",
      paramLabel = "FIELD",
      description = "Give only these, and the id.")
  List<String> fields = new ArrayList<>();

  @Option(
      names = "--at",
      paramLabel = "SNAPSHOT",
      description = "Its token or its number. Default: one with every write.")
  @Nullable String at;

  Query query(String words, Schema schema) {
    for (String name : fields) {
      if (Attributes.resolve(name, schema).isPresent()) {
        throw new CommandFailure(
            "%s is one attribute, and only whole fields are given: use --fields %s"
                .formatted(name, name.substring(0, name.indexOf('.'))));
      }
    }
    return Query.of(words)
        .with("in", in)
        .with("prefix", prefix)
        .with("typos", typos)
        .with("match", match)
        .with("filter", entries(filters, /* narrowing= */ true, schema))
        .with("exclude", entries(exclusions, /* narrowing= */ false, schema))
        .with("fields", fields.isEmpty() ? null : fields);
  }

  /** The query's snapshot. */
  Query onTerms(Query query) {
    if (at == null) {
      return query.fresh();
    }
    return at.matches("[0-9]{1,18}") ? query.at(Long.parseLong(at)) : query.at(at);
  }

  /** A filter's bounds on one field make one range. An exclusion's each stand alone. */
  private static ObjectNode entries(List<String> conditions, boolean narrowing, Schema schema) {
    ObjectNode entries = Json.MAPPER.createObjectNode();
    for (String condition : conditions) {
      Matcher parts = CONDITION.matcher(condition);
      if (!parts.matches()) {
        throw new CommandFailure(
            "'" + condition + "' is not a condition such as brand=Acme or price<50");
      }
      if (FOREIGN_OPERATOR.matcher(condition).lookingAt()) {
        throw new CommandFailure(
            "'%s' has an operator other than = < <= > >=: write brand=Acme, with --exclude for its opposite"
                .formatted(condition));
      }
      Field field = field(parts.group(1), schema);
      JsonNode value = value(parts.group(3).strip(), field);
      String bound = BOUNDS.get(parts.group(2));
      ArrayNode anyOf = entries.withArrayProperty(field.name());
      if (!narrowing || anyOf.isEmpty() || (bound == null && !anyOf.get(0).isObject())) {
        anyOf.add(bound == null ? value : entries.objectNode().set(bound, value));
      } else if (bound != null && anyOf.get(0) instanceof ObjectNode range && !range.has(bound)) {
        range.set(bound, value);
      } else {
        throw new CommandFailure("give " + field.name() + " either values, or each bound once");
      }
    }
    return entries;
  }

  private static Field field(String name, Schema schema) {
    return schema
        .field(name)
        .or(() -> Attributes.resolve(name, schema))
        .orElseThrow(
            () ->
                new CommandFailure(
                    "the schema has no field %s, only %s"
                        .formatted(
                            name,
                            schema.fields().stream().map(Field::name).collect(joining(", ")))));
  }

  private static JsonNode value(String text, Field field) {
    try {
      return switch (field.type()) {
        case ID, TEXT, KEYWORD, TIME, ATTRIBUTES, POINT, VECTOR -> StringNode.valueOf(text);
        case BOOLEAN ->
            Set.of("true", "false").contains(text)
                ? BooleanNode.valueOf(text.equals("true"))
                : StringNode.valueOf(text);
        case DECIMAL, INTEGER, NUMBER -> DecimalNode.valueOf(new BigDecimal(text));
      };
    } catch (NumberFormatException e) {
      throw new CommandFailure(
          field.name() + " is compared with a number such as 19.99, not " + text);
    }
  }
}
