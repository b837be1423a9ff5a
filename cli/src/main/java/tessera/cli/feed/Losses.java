package tessera.cli.feed;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Operations;
import tessera.index.schema.Schema;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What putting a file's rows would take from the listings that exist. For one thread. */
final class Losses {
  private static final int MAX_NAMES = 10_000;
  private static final int MAX_NAMES_LISTED = 10;
  private static final String ADVICE =
      "give --patch to set only the file's fields, or --replace to remove the others";

  private record Sent(long line, ObjectNode members) {}

  private final String title;
  private final Map<String, Sent> unchecked = new HashMap<>();
  private final Set<String> inFile = new HashSet<>();

  /** For each field of the listings that are replaced, the first line that lacks it. */
  private final Map<String, Long> dropped = new LinkedHashMap<>();

  private @Nullable String firstOfRow;

  Losses(Schema schema) {
    this.title = Names.titleOf(schema);
  }

  void see(long line, ObjectNode row, boolean isWritten) {
    inFile.addAll(row.propertyNames());
    String id = JsonValues.text(row.path(Names.ID));
    if (isWritten
        && !id.isEmpty()
        && id.length() <= Operations.MAX_ID_BYTES
        && UnicodeUtil.validUTF16String(id)) {
      unchecked.putIfAbsent(id, new Sent(line, row));
    }
  }

  /** Compares the rows that it has seen with the listings that have their ids. */
  void check(Catalogue catalogue, boolean withVersions) {
    if (!unchecked.isEmpty()) {
      catalogue.find(
          unchecked.keySet(), withVersions && inFile.contains(Carried.VERSIONS), this::compare);
    }
    unchecked.clear();
  }

  /** Takes in what another found in the rows that follow. */
  void add(Losses later) {
    if (inFile.size() < MAX_NAMES) {
      inFile.addAll(later.inFile);
    }
    later.dropped.forEach(this::noteDropped);
    firstOfRow = firstOfRow == null ? later.firstOfRow : firstOfRow;
  }

  void requireNone() throws IOException {
    dropped.keySet().removeAll(inFile);
    if (!dropped.isEmpty()) {
      throw new IOException(
          "no row has %s, which the import would remove from listings that exist, such as that of line %d: %s"
              .formatted(
                  dropped.keySet().stream().limit(MAX_NAMES_LISTED).collect(joining(", ")),
                  dropped.values().iterator().next(),
                  ADVICE));
    }
    if (firstOfRow != null) {
      throw new IOException(firstOfRow);
    }
  }

  /** Only the listing's names are needed, and its id comes first. */
  private void compare(String line) {
    try (JsonParser parser = JsonValues.parser(line)) {
      parser.nextToken();
      parser.nextValue();
      Sent row = Objects.requireNonNull(unchecked.get(parser.getString()));
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        parser.skipChildren();
        if (name.equals(Carried.VERSIONS)) {
          checkVersions(row, line);
        } else if (!row.members.has(name)) {
          noteLacking(row, name);
        }
      }
    }
  }

  private void noteLacking(Sent row, String name) {
    noteDropped(name, row.line);
    if (firstOfRow == null && name.equals(title)) {
      firstOfRow =
          "line %d has no %s, which the import would remove from its listing: %s"
              .formatted(row.line, title, ADVICE);
    }
  }

  private void checkVersions(Sent row, String line) {
    try (JsonParser parser = JsonValues.parser(line)) {
      parser.nextToken();
      if (firstOfRow == null && isEdited(row.members, JsonValues.read(parser))) {
        firstOfRow =
            ("line %d differs from its listing but has the same versions, so it would not apply:"
                    + " give --no-versions to import an export that was edited")
                .formatted(row.line);
      }
    }
  }

  private void noteDropped(String name, long line) {
    if (dropped.size() < MAX_NAMES) {
      dropped.merge(name, line, Math::min);
    }
  }

  /** A table has every value as text, so that is how they are compared. */
  private static boolean isEdited(ObjectNode row, JsonNode old) {
    Predicate<String> agrees =
        name -> JsonValues.text(row.path(name)).equals(JsonValues.text(old.path(name)));
    return agrees.test(Carried.VERSIONS)
        && !(row.size() == old.size() && old.propertyNames().stream().allMatch(agrees));
  }
}
