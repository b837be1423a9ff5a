package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** What a {@link Ranking} holds. Each entry is JSON in ASCII, under a key such as presets.b. */
public enum EntryKind {
  PRESETS(100, 16 << 10, "-"),
  MODELS(16, 2 << 20, ""),
  RULES(1_000, 16 << 10, "-");

  /** In a change, this entry removes the one of its key. */
  public static final String REMOVED = "null";

  /** Every checkpoint has them all. */
  private static final int MAX_BYTES_OF_ALL = 2 << 20;

  private final String member = name().toLowerCase(Locale.ROOT);
  private final int maxCount;
  private final int maxBytes;
  private final String signs;
  private final Pattern names;

  /** A model's name stands in formulas, so it can have no hyphen. */
  EntryKind(int maxCount, int maxBytes, String furtherSigns) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    signs = "_" + furtherSigns;
    names = Pattern.compile("[A-Za-z0-9" + signs + "]{1,64}");
  }

  public String key(String name) {
    return member + "." + name;
  }

  String nameIn(String key) {
    return key.substring(key("").length());
  }

  public boolean has(String key) {
    return key.startsWith(key(""));
  }

  /**
   * Takes the members {@code presets}, {@code models} and {@code rules} out of a request.
   *
   * @return the entries that they change
   * @throws Refusal for what is wrong whatever the schema and the other entries are
   */
  public static NavigableMap<String, String> takeChanges(ObjectNode request) {
    NavigableMap<String, String> changes = new TreeMap<>();
    for (EntryKind kind : values()) {
      JsonNode given = request.remove(kind.member);
      if (given != null && !given.isNull()) {
        kind.addChanges(given, changes);
      }
    }
    requireRoomFor(changes);
    return changes;
  }

  /** Adds the members that {@link #takeChanges} would take to give these entries. */
  public static void describe(Map<String, String> entries, ObjectNode into) {
    for (EntryKind kind : values()) {
      ObjectNode own = into.putObject(kind.member);
      entries.forEach(
          (key, json) -> {
            if (kind.has(key)) {
              own.putRawValue(kind.nameIn(key), new RawValue(json));
            }
          });
    }
  }

  public static void requireRoomFor(Map<String, String> entries) {
    for (EntryKind kind : values()) {
      if (entries.entrySet().stream()
              .filter(entry -> kind.has(entry.getKey()) && !entry.getValue().equals(REMOVED))
              .count()
          > kind.maxCount) {
        throw TOO_LARGE.because(kind.member + ": there may be up to " + kind.maxCount);
      }
    }
    if (bytesOf(entries) > MAX_BYTES_OF_ALL) {
      throw TOO_LARGE.because(
          "presets, models and rules may take %d MiB together".formatted(MAX_BYTES_OF_ALL >> 20));
    }
  }

  public static long bytesOf(Map<String, String> entries) {
    return entries.entrySet().stream()
        .mapToLong(entry -> (long) entry.getKey().length() + entry.getValue().length())
        .sum();
  }

  private void addChanges(JsonNode given, Map<String, String> changes) {
    if (!given.isObject()) {
      throw INVALID_REQUEST.because(member + ": must be an object, with a member for each name");
    }
    given.forEachEntry(
        (name, value) -> {
          if (!names.matcher(name).matches() || (this == PRESETS && name.equals(Ranking.SHOPPER))) {
            throw INVALID_REQUEST.because(
                "%s: the name %s must be free, and 1 to 64 letters, digits or of \"%s\""
                    .formatted(member, Json.excerpt(name), signs));
          }
          try {
            changes.put(key(name), value.isNull() ? REMOVED : stored(value));
          } catch (Refusal refusal) {
            throw refusal.at(key(name));
          }
        });
  }

  private String stored(JsonNode value) {
    if (!value.isObject()) {
      throw INVALID_REQUEST.because("must be an object, or null to remove it");
    }
    if (this == MODELS) {
      var _ = TreeModel.of(value);
    }
    String json =
        Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(value);
    if (json.length() > maxBytes) {
      throw TOO_LARGE.because("may take up to %d KiB".formatted(maxBytes >> 10));
    }
    return json;
  }
}
