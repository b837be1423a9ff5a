package tessera.store.write.version;

import static tessera.index.listing.Operation.UNVERSIONED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.ExactFilter;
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
  private static final ListingId ROOT = branchOf(ExactFilter.ALL);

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

  /** Takes the lines that {@linkplain Batch.Line#filters have filters}. */
  DeletedFilters(
      List<Batch.Line> lines,
      Function<List<ListingId>, Map<ListingId, Entry>> before,
      long floor,
      Schema schema) {
    this.before = before;
    this.schema = schema;
    Set<ListingId> keys = new LinkedHashSet<>(List.of(ROOT));
    for (ExactFilter filter : lines.stream().flatMap(line -> line.filters().stream()).toList()) {
      keys.add(keyOf(filter));
      pathTo(filter).forEach(next -> keys.add(branchOf(next.shorter())));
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
  }

  /** The filter, and then each of its beginnings that has a value. */
  private static List<ExactFilter> pathTo(ExactFilter filter) {
    List<ExactFilter> path = new ArrayList<>(List.of(filter));
    while (!path.getLast().shorter().lastGroup().isEmpty()) {
      path.add(path.getLast().shorter());
    }
    return path;
  }

  private void note(ExactFilter filter, Batch.Line line) {
    int number = line.operation().line();
    long version = line.operation().version();
    ListingId key = keyOf(filter);
    FieldVersions row = rowAt(number + 1, key, replaced);
    FieldVersions next = FieldVersions.NONE;
    if (version != UNVERSIONED) {
      next = FilterRows.after(row, filter, version, line.restoresFilter());
      boolean isLast = true;
      for (ExactFilter reached : pathTo(filter)) {
        noteStep(reached.shorter(), new Step(reached.lastGroup(), isLast, version), number);
        isLast = false;
      }
    }
    if (next.newest() != row.newest() || next.wholeVersion() != row.wholeVersion()) {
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
   * The oldest newer delete that would have selected a put's listing, had it come in time. It goes
   * down the trie level by level, and only along branches that the listing's values lead to.
   *
   * @param admitted the put with the values of newer patches. Each counts from its version on.
   * @param sent the listing without them, or null for a restore, which does not have it. That came
   *     from the same snapshot as any restored filter, and so is not judged by those.
   * @param versions those of the listing after the put
   */
  OptionalLong select(
      Operation.Put admitted, @Nullable Listing sent, FieldVersions versions, LookUps lookUps) {
    long own = versions.wholeVersion();
    if (newest <= own) {
      return OptionalLong.empty();
    }
    LongStream.Builder selecting = LongStream.builder();
    var values = new ValueHistory(admitted.listing(), sent, versions, schema);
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
          long version = sent == null ? row.wholeVersion() : row.newest();
          if (version > own && values.hadAll(filter.values(), version)) {
            selecting.add(version);
          }
        }
      }
      places = deeper;
    }
    return selecting.build().min();
  }

  private static List<Place> placesAfter(
      ExactFilter from, List<Step> steps, long version, ValueHistory values) {
    List<Place> places = new ArrayList<>();
    for (Step step : steps) {
      if (step.newest() > version && step.group().isEmpty()) {
        places.add(new Place(from, false));
      } else if (step.newest() > version) {
        values.valuesIn(step.group()).stream()
            .filter(from::canGoOnWith)
            .forEach(value -> places.add(new Place(from.and(value), !step.isLast())));
      }
    }
    return places;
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
