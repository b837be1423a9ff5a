package tessera.index.listing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The rows that remember the {@link ExactFilter}s by which listings were deleted, from log format
 * 6. They have the form of {@link FieldVersions}, so the floor forgets them as it does tombstones.
 *
 * <ul>
 *   <li>A filter's row has one field, which is named by its JSON and has its newest version. Its
 *       {@code whole} is the newest that came by a delete, and not from an export.
 *   <li>The one row of <i>shapes</i> tells a put what to look up. It has a field for each list of
 *       names that some filter has, with the newest version of any such filter.
 * </ul>
 */
public final class FilterRows {
  private FilterRows() {}

  /** The id of the row of shapes. */
  public static byte[] shapesKey() {
    return new byte[] {ExactFilter.KEY_MARK};
  }

  /** A filter's row after a delete, or after an export's line has been restored. */
  public static FieldVersions after(
      FieldVersions row, ExactFilter filter, long version, boolean isRestored) {
    return FieldVersions.ofNames(
        isRestored ? row.wholeVersion() : Math.max(row.wholeVersion(), version),
        Map.of(filter.toString(), Math.max(row.newest(), version)));
  }

  /** Empty for the row of shapes, and for a filter that this schema no longer takes. */
  public static Optional<ExactFilter> filterOf(FieldVersions row, Schema schema) {
    return row.versionsByName().keySet().stream()
        .map(Json.MAPPER::readTree)
        .filter(JsonNode::isObject)
        .flatMap(filter -> ExactFilter.allIn(filter, schema).stream())
        .findAny();
  }

  public static Map<List<String>, Long> shapesIn(FieldVersions row) {
    Map<List<String>, Long> shapes = new HashMap<>();
    row.versionsByName()
        .forEach(
            (names, newest) ->
                shapes.put(List.of(Json.MAPPER.readValue(names, String[].class)), newest));
    return shapes;
  }

  public static FieldVersions ofShapes(Map<List<String>, Long> shapes) {
    Map<String, Long> byName = new HashMap<>();
    shapes.forEach((names, newest) -> byName.put(Json.MAPPER.writeValueAsString(names), newest));
    return FieldVersions.ofNames(Operation.UNVERSIONED, byName);
  }
}
