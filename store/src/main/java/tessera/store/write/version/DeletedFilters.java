package tessera.store.write.version;

import static tessera.index.listing.Operation.UNVERSIONED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.ExactValue;
import tessera.index.listing.FieldHistory;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.FilterRows;
import tessera.index.listing.FilterRows.Step;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.store.write.Batch;
import tessera.store.write.ListingId;
import tessera.store.write.version.VersionTable.Entry;

/**
 * The {@linkplain FilterRows filters that are remembered}, as each line of one batch finds them. A
 * versioned {@code delete_where} leaves tombstones only for the ids that it finds, so these keep
 * out the older puts of ids that come later. Every partition has them all. Immutable.
 */
public final class DeletedFilters {
  static final ListingId ROOT = branchOf(ExactFilter.ALL);

  /** A row as a line has left it. */
  record Change(int line, FieldVersions row) {}

  /** Bounds one job's look-ups. A put needs many only if many filters begin with its values. */
  static final class LookUps {
    /** A second's worth or two. */
    private static final int MOST = 1_000_000;

    private long spent;

    private void spend(int count, int line) {
      if ((spent += count) > MOST) {
        throw Refusal.Code.TOO_LARGE.because(
            "line %d: too many combinations of values must be compared with newer deletes by filter; split the batch, or shorten its lists"
                .formatted(line));
      }
    }
  }

  /** Where a put's values lead: to a filter, or to the branch of longer ones. */
  private record Place(ExactFilter filter, boolean isBranch) {
    ListingId key() {
      return isBranch ? branchOf(filter) : keyOf(filter);
    }
  }

  /** Gives the rows from before the batch, for those keys that have one. */
  private final Function<List<ListingId>, Map<ListingId, Entry>> before;

  private final Schema schema;
  private final Map<ListingId, Entry> replaced;
  private final Map<ListingId, List<Change>> changes = new LinkedHashMap<>();

  /** As the whole batch leaves them. A step too many costs an earlier line only a look-up. */
  private final Map<ListingId, Change> changedBranches = new LinkedHashMap<>();

  private final List<Step> firstSteps;
  private final long newest;
  private final long newestEver;
  private final boolean hasSeventhLog;

  /**
   * Whether filters ask each field for strings or for others. It lacks those of earlier formats.
   */
  private final Map<String, Set<Step.Kind>> kindsByField = new HashMap<>();

  /** By field, the version of the newest filter that names it, as the whole batch leaves them. */
  private final Map<String, Long> newestByField = new HashMap<>();

  /** Takes the lines that {@linkplain Batch.Line#filters have filters}. */
  DeletedFilters(
      List<Batch.Line> lines,
      Function<List<ListingId>, Map<ListingId, Entry>> before,
      long floor,
      boolean hasSeventhLog,
      Schema schema) {
    this.hasSeventhLog = hasSeventhLog;
    this.before = before;
    this.schema = schema;
    Set<ListingId> keys = new LinkedHashSet<>(List.of(ROOT));
    for (ExactFilter filter : lines.stream().flatMap(line -> line.filters().stream()).toList()) {
      keys.add(keyOf(filter));
      FilterRows.forEachStepTo(filter, 0, false, (from, _) -> keys.add(branchOf(from)));
    }
    replaced = new HashMap<>(before.apply(List.copyOf(keys)));
    for (Batch.Line line : lines) {
      if (line.operation().version() == UNVERSIONED || line.operation().version() >= floor) {
        line.filters().forEach(filter -> note(filter, line));
      }
    }
    FieldVersions root = branchAt(ROOT, replaced);
    firstSteps = FilterRows.stepsFrom(root);
    newest = root.newest();
    List<Step> named = firstSteps.stream().filter(step -> step.kind().namesField()).toList();
    newestEver = named.stream().mapToLong(Step::newest).max().orElse(UNVERSIONED);
    for (Step step : named) {
      kindsByField.computeIfAbsent(step.group(), _ -> new HashSet<>()).add(step.kind());
      if (step.newest() >= floor) {
        newestByField.merge(step.group(), step.newest(), Math::max);
      }
    }
  }

  /** Whether a batch changes filters of a field that another sets by filter, with a version. */
  public static boolean bearOn(Batch batch, Batch other) {
    Set<String> set = new HashSet<>();
    for (Batch.Line line : other.lines) {
      if (line.where() != null
          && line.hasVersions()
          && line.operation() instanceof Operation.Patch patch) {
        set.addAll(FieldHistory.fieldsOf(patch, other.schema));
      }
    }
    return !set.isEmpty()
        && batch.lines.stream()
            .flatMap(line -> line.filters().stream())
            .flatMap(filter -> filter.values().stream())
            .anyMatch(value -> set.contains(ExactValue.fieldOf(value.name())));
  }

  /** The version of the newest, or a negative one. */
  long newest() {
    return newest;
  }

  /** The same of those that name a field and came with log format 7. */
  long newestOn(String field) {
    return newestByField.getOrDefault(field, UNVERSIONED);
  }

  /** The same of all since log format 7, including those that the floor has forgotten. */
  long newestEver() {
    return newestEver;
  }

  /** Whether one of its {@link #rows} outlasts the floor. */
  boolean lasts(ListingId key) {
    return hasSeventhLog && key.equals(ROOT);
  }

  boolean nameAnyField() {
    return !newestByField.isEmpty();
  }

  private void note(ExactFilter filter, Batch.Line line) {
    int number = line.operation().line();
    long version = line.operation().version();
    ListingId key = keyOf(filter);
    FieldVersions row = rowAt(number + 1, key, replaced);
    FieldVersions next = FieldVersions.NONE;
    if (version != UNVERSIONED) {
      next = FilterRows.after(row, filter, version, line.restoresFilter(), hasSeventhLog);
      FilterRows.forEachStepTo(
          filter, version, hasSeventhLog, (from, step) -> noteStep(from, step, number));
    }
    if (!FilterRows.versionsOf(next).equals(FilterRows.versionsOf(row))
        || next.wholeVersion() != row.wholeVersion()) {
      changes.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(new Change(number, next));
    }
  }

  private void noteStep(ExactFilter from, Step step, int line) {
    ListingId key = branchOf(from);
    FilterRows.with(branchAt(key, replaced), step)
        .ifPresent(branch -> changedBranches.put(key, new Change(line, branch)));
  }

  /** The rows that the batch changes. A forgotten one has no versions. */
  Map<ListingId, Change> rows() {
    Map<ListingId, Change> rows = new LinkedHashMap<>();
    changes.forEach((key, all) -> rows.put(key, all.getLast()));
    rows.putAll(changedBranches);
    return rows;
  }

  /** The entry that one of those replaces. */
  Entry placeOf(ListingId key) {
    return replaced.getOrDefault(key, Entry.NONE);
  }

  /**
   * The versions of the newer deletes that would have selected a put's listing, had it come in
   * time, ascending. It goes down the trie level by level, and only along branches that the
   * listing's values lead to.
   *
   * @param admitted the put with the values of newer patches. Each counts from its version on.
   * @param sent the listing without them, or null for a restore, which does not have it. That came
   *     from the same snapshot as any restored filter, and so is not judged by those.
   * @param versions those of the listing after the put
   */
  List<Long> select(
      Operation.Put admitted,
      @Nullable Listing sent,
      FieldVersions versions,
      FieldHistory history,
      LookUps lookUps) {
    long own = versions.wholeVersion();
    if (newest <= own) {
      return List.of();
    }
    Set<Long> selecting = new TreeSet<>();
    var values = new ValueHistory(admitted.listing(), sent, versions, history, schema);
    List<Place> places = placesAfter(ExactFilter.ALL, firstSteps, own, values);
    while (!places.isEmpty()) {
      List<ListingId> keys = places.stream().map(Place::key).toList();
      Map<ListingId, Entry> found = before.apply(keys);
      List<Place> deeper = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        ExactFilter filter = places.get(i).filter;
        if (places.get(i).isBranch) {
          List<Step> steps = FilterRows.stepsFrom(branchAt(keys.get(i), found));
          List<Place> next = placesAfter(filter, steps, own, values);
          lookUps.spend(next.size(), admitted.line());
          deeper.addAll(next);
        } else {
          FieldVersions row = rowAt(admitted.line(), keys.get(i), found);
          for (long version :
              sent == null ? List.of(row.wholeVersion()) : FilterRows.versionsAbove(own, row)) {
            if (version > own && values.hadAll(filter.values(), version)) {
              selecting.add(version);
            }
          }
        }
      }
      places = deeper;
    }
    return List.copyOf(selecting);
  }

  private List<Place> placesAfter(
      ExactFilter from, List<Step> steps, long version, ValueHistory values) {
    List<Place> places = new ArrayList<>();
    for (Step step : steps) {
      if (step.newest() <= version || step.kind().namesField()) {
        continue;
      }
      if (step.group().isEmpty()) {
        places.add(new Place(from, false));
      } else {
        values.valuesIn(step.group()).stream()
            .filter(value -> from.canGoOnWith(value) && mayBeAskedFor(value))
            .forEach(
                value ->
                    places.add(new Place(from.and(value), step.kind() == Step.Kind.TO_BRANCH)));
      }
    }
    return places;
  }

  private boolean mayBeAskedFor(ExactValue value) {
    Set<Step.Kind> kinds = kindsByField.get(ExactValue.fieldOf(value.name()));
    return kinds == null || kinds.contains(Step.Kind.of(value));
  }

  private FieldVersions rowAt(int line, ListingId key, Map<ListingId, Entry> found) {
    for (Change change : changes.getOrDefault(key, List.of()).reversed()) {
      if (change.line < line) {
        return change.row;
      }
    }
    return found.getOrDefault(key, Entry.NONE).versions();
  }

  private FieldVersions branchAt(ListingId key, Map<ListingId, Entry> found) {
    Change change = changedBranches.get(key);
    return change != null ? change.row : found.getOrDefault(key, Entry.NONE).versions();
  }

  private static ListingId keyOf(ExactFilter filter) {
    return new ListingId(filter.key());
  }

  private static ListingId branchOf(ExactFilter filter) {
    return new ListingId(filter.branchKey());
  }
}
