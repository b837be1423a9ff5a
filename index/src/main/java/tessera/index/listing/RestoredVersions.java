package tessera.index.listing;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the {@code versions} of a {@code restore}, which are as an export gives them. */
final class RestoredVersions {
  /** The least that a row takes for a field outside the schema, beside its name. */
  private static final int LEAST_FIELD_BYTES = 4;

  private final JsonParser parser;
  private final Schema schema;

  /** By name, escaped for JSON. */
  private final Map<String, Long> fields = new HashMap<>();

  private final Map<String, Origin> origins = new HashMap<>();
  private @Nullable Origin origin;
  private long whole = Operation.UNVERSIONED;
  private long keptOutBy = Operation.UNVERSIONED;
  private boolean isDeleted;
  private boolean isEarly;

  /** Reads the parser's next value. {@code readHeld} reads that of its member {@code held}. */
  RestoredVersions(JsonParser parser, Schema schema, Runnable readHeld) {
    this.parser = parser;
    this.schema = schema;
    require(parser.nextToken() == JsonToken.START_OBJECT, "must be an object");
    boolean hasHeld = false;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      switch (name) {
        case "deleted" -> isDeleted = readFlag(name);
        case "early" -> isEarly = readFlag(name);
        case "whole" -> whole = readVersion(name);
        case "fields" -> readFields();
        case "origin" -> origin = readOrigin();
        case "origins" -> readOrigins();
        case "held" -> {
          hasHeld = true;
          readHeld.run();
        }
        default -> require(false, "has the unknown member " + Json.excerpt(name));
      }
    }
    require(
        (origin == null || whole >= 0) && fields.keySet().containsAll(origins.keySet()),
        "has an origin only for a version");
    require(
        keptOutBy < 0 || (isDeleted && whole >= 0 && whole < keptOutBy),
        "cannot give the id a version, but beside \"deleted\" and above a \"whole\"");
    require(isDeleted || !hasHeld, "has \"held\" only beside \"deleted\"");
    require(
        !isEarly || (isDeleted && whole == Operation.UNVERSIONED && !fields.isEmpty()),
        "has \"early\" only beside \"deleted\" and \"fields\", and with no \"whole\"");
  }

  boolean isDeleted() {
    return isDeleted;
  }

  Stamp whole() {
    return new Stamp(whole, origin);
  }

  /** As {@link FieldVersions#encode} gives them, holding their values among these members. */
  byte[] encode(List<StoredMember> members) {
    Map<String, Stamp> stamps = new HashMap<>();
    fields.forEach((name, version) -> stamps.put(name, new Stamp(version, origins.get(name))));
    FieldVersions versions = FieldVersions.of(whole(), isEarly, stamps);
    UnaryOperator<StoredMember> asHeld = member -> AttributeMembers.restored(member, schema);
    return (isDeleted
            ? versions.holdingByName(members.stream().map(asHeld).toList(), schema)
            : versions.holding(members, schema))
        .keeping(keptOutBy < 0 ? null : KeptOutPut.of(members, keptOutBy, schema))
        .encode(schema);
  }

  private void readFields() {
    require(parser.nextToken() == JsonToken.START_OBJECT, "must have an object as its \"fields\"");
    long leastBytes = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (name.equals(KeptOutPut.EXPORTED_AS)) {
        keptOutBy = readVersion(name);
        continue;
      }
      ValueChecker.requireWholeCharacters(name, name);
      fields.put(StoredMember.escape(name), readVersion(name));
      leastBytes += schema.field(name).isPresent() ? 0 : LEAST_FIELD_BYTES + name.length();
      if (leastBytes > OperationReader.MAX_VERSIONS_BYTES) {
        throw TOO_LARGE.because(
            "the names and versions of a listing's patched fields may take up to %d bytes"
                .formatted(OperationReader.MAX_VERSIONS_BYTES));
      }
    }
  }

  private void readOrigins() {
    require(parser.nextToken() == JsonToken.START_OBJECT, "must have an object as its \"origins\"");
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      ValueChecker.requireWholeCharacters(name, name);
      origins.put(StoredMember.escape(name), readOrigin());
    }
  }

  private Origin readOrigin() {
    require(parser.nextToken() == JsonToken.VALUE_STRING, "must have a string as an origin");
    return Origin.fromText(parser.getString());
  }

  private long readVersion(String name) {
    parser.nextToken();
    return LineReader.versionAt(parser, name);
  }

  private boolean readFlag(String name) {
    require(parser.nextToken().isBoolean(), "must have a boolean as its \"" + name + '"');
    return parser.getBooleanValue();
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because("\"versions\" " + otherwise);
    }
  }
}
