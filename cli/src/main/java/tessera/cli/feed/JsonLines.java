package tessera.cli.feed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.client.Listing;
import tessera.index.Json;
import tessera.index.listing.OperationReader;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An export's listings as lines of JSON that import as they are. Any thread may use it. */
public final class JsonLines {
  private final Schema schema;
  private final FieldMapping names;
  private final @Nullable String misfit;
  private final Map<String, String> firstDenominations = new ConcurrentHashMap<>();

  /**
   * @param misfit the field whose value each line is to carry as its precondition
   */
  public JsonLines(Schema schema, @Nullable String misfit) throws IOException {
    this.schema = schema;
    this.names = new FieldMapping(schema, new Dialect());
    this.misfit = misfit;
  }

  /** NDJSON of no listings. An import refuses an empty pipe, and misfits are only for an import. */
  String none() {
    return misfit == null ? "" : "\n";
  }

  /** A table's columns, with one more if an import would doubt what they are for. */
  List<String> vouchedFor(List<String> columns) {
    return names.doubtfulAmong(columns).isEmpty()
        ? columns
        : Stream.concat(columns.stream(), Stream.of(MetadataMembers.VERBATIM)).toList();
  }

  /** For a table, whose header vouches for all its names. */
  String unmarked(Listing listing) {
    String line = MetadataMembers.line(listing);
    if (misfit == null) {
      return line;
    }
    ObjectNode row = (ObjectNode) JsonValues.read(line);
    row.putObject(MetadataMembers.WAS).set(misfit, row.get(misfit));
    return row.toString();
  }

  /** JSON has no header, so a line that would be taken for something else says that it is not. */
  String marked(Listing listing) {
    String line = unmarked(listing);
    Set<String> misfits = misfitsIn(listing).keySet();
    if (!misfits.isEmpty()) {
      line = with(line, MetadataMembers.MISFITS, Json.MAPPER.writeValueAsString(misfits));
      return with(line, MetadataMembers.VERBATIM, "true");
    }
    return marked(line);
  }

  /** A change as a batch's line, which names the members that would be refused or misread. */
  String operation(Listing change) {
    if (change.isDeleted()) {
      return "{\"delete\":" + change + "}\n";
    }
    List<String> misfits = new ArrayList<>(misfitsIn(change).keySet());
    if (schema.fields().stream().anyMatch(field -> field.type() == FieldType.ATTRIBUTES)) {
      change.json().propertyNames().stream().filter(this::isUnderAttributes).forEach(misfits::add);
    }
    String put = "{\"put\":" + change + "}";
    return (misfits.isEmpty() ? put : with(put, "misfits", Json.MAPPER.writeValueAsString(misfits)))
        + "\n";
  }

  String marked(String line) {
    return wouldBeMisread(line) ? with(line, MetadataMembers.VERBATIM, "true") : line;
  }

  /**
   * The values, stored or held, that an import is to keep though they do not fit their fields.
   * There are none in an export whose misfits are to be converted.
   */
  Map<String, JsonNode> misfitsIn(Listing listing) {
    Map<String, JsonNode> misfits = new LinkedHashMap<>();
    if (misfit == null) {
      String values = listing.isDeleted() ? heldBy(listing) : listing.toString();
      for (String field : OperationReader.misfitsIn(values, schema).keySet()) {
        misfits.put(field, JsonValues.read(values).get(field));
      }
    }
    return misfits;
  }

  private static String heldBy(Listing deleted) {
    return deleted
        .versions()
        .flatMap(versions -> JsonValues.read(versions.toString()).optional("held"))
        .map(JsonNode::toString)
        .orElse("{}");
  }

  private static String with(String line, String name, String json) {
    return line.substring(0, line.length() - 1) + ",\"" + name + "\":" + json + "}";
  }

  private boolean wouldBeMisread(String line) {
    boolean mayWrap = false;
    try (JsonParser parser = JsonValues.parser(line)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        JsonToken value = parser.nextToken();
        if (!names.isIndexed(name) && !MetadataMembers.isCarried(name)) {
          if (!names.fieldOf(name).equals(name) || isUnderAttributes(name)) {
            return true;
          }
          String text = JsonValues.text(JsonValues.read(parser));
          if (isAnotherDenomination(name, text)
              && !line.contains('"' + MetadataMembers.VERSIONS + "\":")) {
            return true;
          }
          mayWrap |= value.isStructStart() || text.startsWith("{");
        }
        parser.skipChildren();
      }
    }
    return mayWrap && seemsWrapper(JsonValues.read(line));
  }

  /** An import refuses a file with several currencies or units, unless its rows have versions. */
  private boolean isAnotherDenomination(String name, String value) {
    MixedUnitsCheck.Kind kind = names.denominationIn(name).kind();
    if (kind == MixedUnitsCheck.Kind.NONE
        || (kind == MixedUnitsCheck.Kind.UNNAMED && !Currencies.isName(value.strip()))) {
      return false;
    }
    if (firstDenominations.size() < Schema.MAX_FIELDS) {
      firstDenominations.putIfAbsent(name, value);
    }
    return !value.equals(firstDenominations.get(name));
  }

  /** An import takes it for an attribute, even if no attribute could have the rest as its name. */
  private boolean isUnderAttributes(String name) {
    int dot = name.indexOf('.');
    return dot >= 0
        && schema
            .field(name.substring(0, dot))
            .filter(field -> field.type() == FieldType.ATTRIBUTES)
            .isPresent();
  }

  private boolean seemsWrapper(JsonNode row) {
    var wrappers = new WrapperDetector(schema, names);
    wrappers.see(1, (ObjectNode) row);
    return wrappers.complaint(/* isPatch= */ false).isPresent();
  }
}
