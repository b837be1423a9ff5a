package tessera.index.listing;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.index.Json;
import tessera.index.schema.Schema;

/**
 * The rows that remember the {@link ExactFilter}s by which listings were deleted, from log format
 * 6. They have the form of {@link FieldVersions}, so the floor forgets them as it does tombstones.
 *
 * <ul>
 *   <li>A filter's row has one field, which is named by its JSON and has its newest version. Its
 *       {@code whole} is the newest that came by a delete, and not from an export.
 *   <li>Each beginning of a filter has a <i>branch</i>, the empty one too, so they make a trie. A
 *       branch has a field for each {@link Step} from it, with the newest version that lies that
 *       way.
 * </ul>
 */
public final class FilterRows {
  /** By a value of this {@linkplain ExactValue#group group}, to a filter or to another branch. */
  public record Step(String group, boolean isLast, long newest) {
    private static final char LAST = '=';
    private static final char NOT_LAST = '+';
  }

  private FilterRows() {}

  /** A filter's row after a delete, or after an export's line has been restored. */
  public static FieldVersions after(
      FieldVersions row, ExactFilter filter, long version, boolean isRestored) {
    return FieldVersions.ofNames(
        isRestored ? row.wholeVersion() : Math.max(row.wholeVersion(), version),
        Map.of(filter.toString(), Math.max(row.newest(), version)));
  }

  /** Empty for a branch, and for a filter that this schema no longer takes. */
  public static Optional<ExactFilter> filterOf(FieldVersions row, Schema schema) {
    return row.versionsByName().keySet().stream()
        .filter(name -> name.startsWith("{"))
        .flatMap(json -> ExactAlternatives.in(List.of(Json.MAPPER.readTree(json)), schema).stream())
        .findAny();
  }

  public static List<Step> stepsFrom(FieldVersions branch) {
    return branch.versionsByName().entrySet().stream()
        .map(
            it ->
                new Step(
                    it.getKey().substring(1), it.getKey().charAt(0) == Step.LAST, it.getValue()))
        .toList();
  }

  /** Empty if the branch has the step already, with that version or a newer one. */
  public static Optional<FieldVersions> with(FieldVersions branch, Step step) {
    return branch.raised((step.isLast ? Step.LAST : Step.NOT_LAST) + step.group, step.newest);
  }
}
