package tessera.index.search.request;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.listing.Listing;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The filter of a write. It can be put to one listing, which need not be indexed, and it gives the
 * same answer as its {@link #query} would. Immutable.
 */
public final class ListingFilter {
  /** Analysing a text takes about as long as testing so many other conditions. */
  private static final int TEXT_WEIGHT = 100;

  private final Query query;
  private final boolean asksNothing;
  private final int conditionCount;

  /** The values of all its conditions on keywords. */
  private final Set<BytesRef> keywordValues = new HashSet<>();

  private ListingFilter(Query query, boolean asksNothing) {
    this.query = query;
    this.asksNothing = asksNothing;
    // One that needs no word stands beside one that does, and seldom analyses anything.
    ToIntFunction<Condition> weight =
        each ->
            each instanceof Condition.Text text && !text.pattern().needsNoWord() ? TEXT_WEIGHT : 1;
    conditionCount = count(query.filter(), weight) + count(query.exclude(), weight);
    gatherKeywordValues(query.filter());
    gatherKeywordValues(query.exclude());
  }

  /** Reads what a search's {@code filter} may hold, or throws a {@link tessera.index.Refusal}. */
  public static ListingFilter parse(byte[] json, Schema schema) {
    JsonNode given = Json.read(json);
    Filter filter =
        new Filter(List.of(), FilterReader.read(given, schema, Effect.CHANGES), List.of());
    return new ListingFilter(
        Query.of(filter, schema), EmptyFilters.of(given, schema) == EmptyFilters.SELECTS_ALL);
  }

  /**
   * Of the listings that a search with this filter finds, those that a write by it spares, because
   * it is not certain of their words.
   */
  public static ListingFilter parseNearMatches(byte[] json, Schema schema) {
    JsonNode given = Json.read(json);
    List<Condition> certain =
        FilterReader.read(given, schema, Effect.CHANGES).stream()
            .map(FilterReader.Entry::condition)
            .toList();
    List<FilterReader.Entry> entries = new ArrayList<>(FilterReader.read(given, schema));
    entries.add(
        new FilterReader.Entry(
            Integer.MAX_VALUE, "$not", new Condition.Not(new Condition.All(certain))));
    return new ListingFilter(Query.of(new Filter(List.of(), entries, List.of()), schema), false);
  }

  /** The conditions of a query that has no words. */
  public static ListingFilter of(Query query) {
    return new ListingFilter(query, query.filter().isEmpty() && query.exclude().isEmpty());
  }

  /** Whether it is empty, or an empty part of it makes all its conditions void. */
  public boolean asksNothing() {
    return asksNothing;
  }

  public Query query() {
    return query;
  }

  /** Some ids beyond which it selects nothing, if it names any so. */
  public Optional<Set<BytesRef>> onlyIds() {
    return query.filter().stream()
        .filter(Condition.Ids.class::isInstance)
        .findAny()
        .map(ids -> ((Condition.Ids) ids).ids());
  }

  /** Its values, and one for each condition that has none. */
  public int valueCount() {
    return count(query.filter(), Condition::valueCount)
        + count(query.exclude(), Condition::valueCount);
  }

  /** Whether it has words or a phrase. */
  public boolean hasWords() {
    return hasWords(query.filter()) || hasWords(query.exclude());
  }

  private static boolean hasWords(List<Condition> conditions) {
    return conditions.stream()
        .anyMatch(each -> each instanceof Condition.Text || hasWords(each.parts()));
  }

  public int conditionCount() {
    return conditionCount;
  }

  /** Where there is no listing, no field has a value, not even the id. */
  public boolean holdsFor(@Nullable Listing listing) {
    Trial trial = new Trial(listing);
    return trial.every(query.filter(), true) && trial.every(query.exclude(), false);
  }

  private void gatherKeywordValues(List<Condition> conditions) {
    for (Condition each : conditions) {
      if (each instanceof Condition.Keywords wanted) {
        keywordValues.addAll(wanted.values());
      }
      gatherKeywordValues(each.parts());
    }
  }

  private static int count(List<Condition> conditions, ToIntFunction<Condition> ofLeaf) {
    int count = 0;
    for (Condition each : conditions) {
      count +=
          each.parts().isEmpty()
              ? Math.max(1, ofLeaf.applyAsInt(each))
              : count(each.parts(), ofLeaf);
    }
    return count;
  }

  /** Puts conditions to one listing, and decodes each of its fields once. */
  private final class Trial {
    private final @Nullable Listing listing;
    private final Map<Integer, Set<BytesRef>> keywords = new HashMap<>();
    private final Map<Integer, Boolean> present = new HashMap<>();
    private final Map<Integer, OptionalLong> numbers = new HashMap<>();

    Trial(@Nullable Listing listing) {
      this.listing = listing;
    }

    boolean every(List<Condition> parts, boolean holds) {
      for (Condition part : parts) {
        if (holds(part) != holds) {
          return false;
        }
      }
      return true;
    }

    private boolean holds(Condition condition) {
      return switch (condition) {
        case Condition.All all -> every(all.parts(), true);
        case Condition.Any any -> !every(any.parts(), false);
        case Condition.Not not -> !holds(not.part());
        case Condition.Ids ids -> listing != null && ids.ids().contains(new BytesRef(listing.id()));
        case Condition.Keywords wanted -> meet(wanted.values(), keywordsOf(wanted.field()));
        case Condition.LeastKeywords _ -> throw new IllegalStateException("no write asks for it");
        case Condition.Ranges ranges ->
            numberOf(ranges.field()).stream().anyMatch(ranges::contains);
        case Condition.Exists(Field field) -> has(field);
        case Condition.Near near -> numberOf(near.field()).stream().anyMatch(near.ring()::contains);
        case Condition.Text text ->
            listing != null && text.pattern().isIn(text.valuesOf(listing::strings));
      };
    }

    private static boolean meet(Set<BytesRef> some, Set<BytesRef> others) {
      return some.size() > others.size()
          ? meet(others, some)
          : some.stream().anyMatch(others::contains);
    }

    private boolean has(Field field) {
      return present.computeIfAbsent(
          field.ordinal(),
          _ ->
              listing != null
                  && switch (field.type()) {
                    case ID -> true;
                    case VECTOR -> listing.vector(field) != null;
                    default -> !listing.keywords(field).isEmpty();
                  });
    }

    /**
     * Only those that some condition names, so that each condition need not go through the rest.
     */
    private Set<BytesRef> keywordsOf(Field field) {
      return keywords.computeIfAbsent(
          field.ordinal(),
          _ ->
              listing == null
                  ? Set.of()
                  : listing.keywords(field).stream()
                      .filter(keywordValues::contains)
                      .collect(toSet()));
    }

    private OptionalLong numberOf(Field field) {
      return numbers.computeIfAbsent(
          field.ordinal(), _ -> listing == null ? OptionalLong.empty() : listing.number(field));
    }
  }
}
