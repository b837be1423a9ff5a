package tessera.store.write.version;

import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.listing.Operation.UNVERSIONED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.FilterRows;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.store.write.Batch;
import tessera.store.write.ListingId;
import tessera.store.write.version.VersionTable.Entry;
import tools.jackson.databind.JsonNode;

/**
 * The {@linkplain FilterRows filters that are remembered}, as each line of one batch finds them. A
 * versioned {@code delete_where} leaves tombstones only for the ids that it finds, so these keep
 * out the older puts of ids that come later. Every partition has them all. Immutable.
 */
public final class DeletedFilters {
  private static final int MAX_SHAPES = 256;
  private static final ListingId SHAPES = new ListingId(FilterRows.shapesKey());

  /** A row as a line has left it. */
  record Change(int line, FieldVersions row) {}

  /** Gives the rows from before the batch, for those keys that have one. */
  private final Function<List<ListingId>, Map<ListingId, Entry>> before;

  private final Schema schema;
  private final Map<ListingId, Entry> replaced = new HashMap<>();
  private final Map<ListingId, List<Change>> changes = new LinkedHashMap<>();

  /** As the whole batch leaves them. One too many costs an earlier line only a look-up. */
  private final Map<List<String>, Long> shapes;

  /**
   * Throws {@code too_large} if the filters would have too many shapes.
   *
   * @param lines those that {@linkplain Batch.Line#filters have filters}
   */
  DeletedFilters(
      List<Batch.Line> lines,
      Function<List<ListingId>, Map<ListingId, Entry>> before,
      long floor,
      Schema schema) {
    this.before = before;
    this.schema = schema;
    List<ListingId> keys =
        lines.stream().flatMap(line -> line.filters().stream()).map(DeletedFilters::keyOf).toList();
    replaced.putAll(before.apply(Stream.concat(Stream.of(SHAPES), keys.stream()).toList()));
    Map<List<String>, Long> known = FilterRows.shapesIn(placeOf(SHAPES).versions());
    shapes = new HashMap<>(known);
    shapes.values().removeIf(newest -> newest < floor);
    int next = 0;
    for (Batch.Line line : lines) {
      for (ExactFilter filter : line.filters()) {
        if (line.operation().version() == UNVERSIONED || line.operation().version() >= floor) {
          note(keys.get(next), filter, line);
        }
        next++;
      }
    }
    if (!changes.isEmpty() && !shapes.equals(known)) {
      int last = lines.getLast().operation().line();
      changes.put(SHAPES, List.of(new Change(last, FilterRows.ofShapes(shapes))));
    }
  }

  private void note(ListingId key, ExactFilter filter, Batch.Line line) {
    int number = line.operation().line();
    long version = line.operation().version();
    List<Change> earlier = changes.get(key);
    FieldVersions row = earlier == null ? placeOf(key).versions() : earlier.getLast().row;
    FieldVersions next = FieldVersions.NONE;
    if (version != UNVERSIONED) {
      next = FilterRows.after(row, filter, version, line.restoresFilter());
      shapes.merge(filter.names(), version, Math::max);
      if (shapes.size() > MAX_SHAPES) {
        throw TOO_LARGE.because(
            "line %d: deletes by filter above the version floor may name up to %d different sets of fields; raise the floor"
                .formatted(number, MAX_SHAPES));
      }
    }
    if (next.newest() != row.newest() || next.wholeVersion() != row.wholeVersion()) {
      changes.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(new Change(number, next));
    }
  }

  /** The rows that the batch changes. A forgotten one has no versions. */
  Map<ListingId, Change> rows() {
    Map<ListingId, Change> rows = new LinkedHashMap<>();
    changes.forEach((key, all) -> rows.put(key, all.getLast()));
    return rows;
  }

  /** The entry that one of those replaces. */
  Entry placeOf(ListingId key) {
    return replaced.getOrDefault(key, Entry.NONE);
  }

  /**
   * Whether a newer delete would have selected a put's listing, had the put come in time.
   *
   * @param admitted the put with the values of newer patches. Each counts from its version on.
   * @param sent the listing without them, or null for a restore, which does not have it. That came
   *     from the same snapshot as any restored filter, and so is not judged by those.
   * @param versions those of the listing after the put
   * @param beforeLookUps hears how many there will be, and may throw
   */
  boolean select(
      Operation.Put admitted,
      @Nullable Listing sent,
      FieldVersions versions,
      LongConsumer beforeLookUps) {
    Map<String, FieldValues> byName = new HashMap<>();
    for (Map.Entry<List<String>, Long> shape : shapes.entrySet()) {
      if (shape.getValue() <= versions.wholeVersion()) {
        continue;
      }
      Map<String, List<JsonNode>> choices = new HashMap<>();
      double count = 1;
      for (String name : shape.getKey()) {
        List<JsonNode> all =
            byName.computeIfAbsent(name, _ -> valuesOf(name, admitted, sent, versions)).all();
        choices.put(name, all);
        count *= all.size();
      }
      beforeLookUps.accept((long) count);
      List<ExactFilter> filters = ExactFilter.combining(choices);
      List<ListingId> keys = filters.stream().map(DeletedFilters::keyOf).toList();
      Map<ListingId, Entry> found = before.apply(keys);
      for (int i = 0; i < keys.size(); i++) {
        FieldVersions row = rowAt(admitted.line(), keys.get(i), found);
        long version = sent == null ? row.wholeVersion() : row.newest();
        if (version > versions.wholeVersion() && heldAt(version, filters.get(i), byName)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A field's values before a version, and from it on. */
  private record FieldValues(List<JsonNode> earlier, long version, List<JsonNode> later) {
    List<JsonNode> all() {
      return Stream.concat(earlier.stream(), later.stream()).distinct().toList();
    }
  }

  private FieldValues valuesOf(
      String name, Operation.Put admitted, @Nullable Listing sent, FieldVersions versions) {
    return new FieldValues(
        sent == null || !versions.hasNewerFields()
            ? List.of()
            : ExactFilter.valuesOf(sent, name, schema),
        versions.versionOf(name, schema),
        ExactFilter.valuesOf(admitted.listing(), name, schema));
  }

  private static boolean heldAt(long version, ExactFilter filter, Map<String, FieldValues> byName) {
    return byName.entrySet().stream()
        .filter(field -> filter.values().containsKey(field.getKey()))
        .allMatch(
            field -> {
              FieldValues own = field.getValue();
              return (own.version < version ? own.later : own.earlier)
                  .contains(filter.values().get(field.getKey()));
            });
  }

  private FieldVersions rowAt(int line, ListingId key, Map<ListingId, Entry> found) {
    for (Change change : changes.getOrDefault(key, List.of()).reversed()) {
      if (change.line < line) {
        return change.row;
      }
    }
    return found.getOrDefault(key, Entry.NONE).versions();
  }

  private static ListingId keyOf(ExactFilter filter) {
    return new ListingId(filter.key());
  }
}
