package tessera.index.listing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tessera.index.Json;

/**
 * The rows that remember the {@link ExactFilter}s by which listings were deleted, from log format
 * 6. They have the form of {@link FieldVersions}, so the floor forgets them as it does tombstones.
 * From log format 7 it spares the root, which then tells whether any filter may have been
 * forgotten.
 *
 * <ul>
 *   <li>A filter's row has one field, which is named by its JSON and has its newest version. Its
 *       {@code whole} is the newest that came by a delete, and not from an export. From log format
 *       7 it also has a few earlier versions, each in the name of a further field.
 *   <li>Each beginning of a filter has a <i>branch</i>, the empty one too, so they make a trie. A
 *       branch has a field for each {@link Step} from it, with the newest version that lies that
 *       way.
 * </ul>
 */
public final class FilterRows {
  /** A filter's row has so many of its versions. */
  private static final int MOST_VERSIONS = 8;

  private static final char EARLIER_VERSION = '@';

  /** A field of a branch, for a {@linkplain ExactValue#group group} of values. */
  public record Step(Kind kind, String group, long newest) {
    /** Its mark is stored. */
    public enum Kind {
      TO_FILTER('='),
      TO_BRANCH('+'),
      /**
       * It leads nowhere. From log 7 the root has one for each field that is asked for a string.
       */
      OF_STRING('*'),
      /** The same for an integer or a boolean. */
      OF_OTHER('#');

      private final char mark;

      Kind(char mark) {
        this.mark = mark;
      }

      public static Kind of(ExactValue value) {
        return value.json().isString() ? OF_STRING : OF_OTHER;
      }

      public boolean namesField() {
        return this == OF_STRING || this == OF_OTHER;
      }

      private static Kind ofMark(char mark) {
        return Stream.of(values()).filter(kind -> kind.mark == mark).findAny().orElseThrow();
      }
    }
  }

  private FilterRows() {}

  /**
   * A filter's row after a delete, or after an export's line has been restored.
   *
   * @param keepsEarlier whether the log's format allows more than the newest version
   */
  public static FieldVersions after(
      FieldVersions row,
      ExactFilter filter,
      long version,
      boolean isRestored,
      boolean keepsEarlier) {
    TreeSet<Long> all = new TreeSet<>(versionsOf(row));
    all.add(version);
    Map<String, Long> names = new HashMap<>(Map.of(filter.toString(), all.last()));
    all.reversed().stream()
        .limit(keepsEarlier ? MOST_VERSIONS : 1)
        .skip(1)
        .forEach(earlier -> names.put(EARLIER_VERSION + earlier.toString(), all.last()));
    return FieldVersions.ofNames(
        isRestored ? row.wholeVersion() : Math.max(row.wholeVersion(), version), names);
  }

  /** Those that a filter's row has, ascending. */
  public static List<Long> versionsOf(FieldVersions row) {
    return row.versionsByName().entrySet().stream()
        .map(
            it ->
                it.getKey().charAt(0) == EARLIER_VERSION
                    ? Long.valueOf(it.getKey().substring(1))
                    : it.getValue())
        .sorted()
        .toList();
  }

  /**
   * The versions at which a filter must be put to a listing of this version. If it may have run at
   * others that are no longer known, that includes the first possible.
   */
  public static List<Long> versionsAbove(long version, FieldVersions row) {
    List<Long> all = versionsOf(row);
    List<Long> above = all.stream().filter(each -> each > version).toList();
    return above.size() < MOST_VERSIONS
        ? above
        : Stream.concat(Stream.of(version + 1), above.stream()).toList();
  }

  /** Empty for a branch. It does not depend on the types that its fields have now. */
  public static Optional<ExactFilter> filterOf(FieldVersions row) {
    return row.versionsByName().keySet().stream()
        .filter(name -> name.startsWith("{"))
        .findAny()
        .flatMap(json -> ExactFilter.parse(Json.MAPPER.readTree(json)));
  }

  /** Visits each branch on the way to a filter, with a step that it must have. */
  public static void forEachStepTo(
      ExactFilter filter,
      long version,
      boolean namesFields,
      BiConsumer<ExactFilter, Step> visitor) {
    visitor.accept(filter.shorter(), new Step(Step.Kind.TO_FILTER, filter.lastGroup(), version));
    for (ExactFilter at = filter.shorter(); !at.lastGroup().isEmpty(); at = at.shorter()) {
      visitor.accept(at.shorter(), new Step(Step.Kind.TO_BRANCH, at.lastGroup(), version));
    }
    for (ExactValue value : namesFields ? filter.values() : List.<ExactValue>of()) {
      String field = ExactValue.fieldOf(value.name());
      visitor.accept(ExactFilter.ALL, new Step(Step.Kind.of(value), field, version));
    }
    if (namesFields && filter.values().isEmpty()) {
      visitor.accept(ExactFilter.ALL, new Step(Step.Kind.OF_STRING, "id", version));
    }
  }

  public static List<Step> stepsFrom(FieldVersions branch) {
    return branch.versionsByName().entrySet().stream()
        .map(
            it ->
                new Step(
                    Step.Kind.ofMark(it.getKey().charAt(0)),
                    it.getKey().substring(1),
                    it.getValue()))
        .toList();
  }

  /** Empty if the branch has the step already, with that version or a newer one. */
  public static Optional<FieldVersions> with(FieldVersions branch, Step step) {
    return branch.raised(step.kind.mark + step.group, step.newest);
  }
}
