package tessera.index.search.request;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.listing.Listing;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The filter of a write. It can be put to one listing, which need not be indexed, and it gives the
 * same answer as its {@link #query} would. Immutable.
 */
public final class ListingFilter {
  private final Query query;
  private final boolean asksNothing;

  private ListingFilter(Query query, boolean asksNothing) {
    this.query = query;
    this.asksNothing = asksNothing;
  }

  /** Reads what a search's {@code filter} may hold, or throws a {@link tessera.index.Refusal}. */
  public static ListingFilter parse(byte[] json, Schema schema) {
    JsonNode given = Json.read(json);
    Filter filter = new Filter(FilterReader.read(given, schema), List.of());
    return new ListingFilter(
        Query.of(filter, schema), Emptiness.of(given) == Emptiness.SELECTS_ALL);
  }

  /** Whether it is empty, or an empty part of it makes all its conditions void. */
  public boolean asksNothing() {
    return asksNothing;
  }

  public Query query() {
    return query;
  }

  public int valueCount() {
    return query.valueCount();
  }

  /** Where there is no listing, no field has a value, not even the id. */
  public boolean holdsFor(@Nullable Listing listing) {
    return every(query.filter(), true, listing) && every(query.exclude(), false, listing);
  }

  private static boolean every(List<Condition> parts, boolean holds, @Nullable Listing listing) {
    for (Condition part : parts) {
      if (holds(part, listing) != holds) {
        return false;
      }
    }
    return true;
  }

  private static boolean holds(Condition condition, @Nullable Listing listing) {
    return switch (condition) {
      case Condition.All all -> every(all.parts(), true, listing);
      case Condition.Any any -> !every(any.parts(), false, listing);
      case Condition.Not not -> !holds(not.part(), listing);
      case Condition.Ids ids -> listing != null && ids.ids().contains(new BytesRef(listing.id()));
      case Condition.Keywords keywords ->
          listing != null
              && listing.keywords(keywords.field()).stream().anyMatch(keywords.values()::contains);
      case Condition.Ranges ranges ->
          listing != null && listing.number(ranges.field()).stream().anyMatch(ranges::contains);
      case Condition.Exists(Field field) ->
          listing != null && (field.type() == FieldType.ID || !listing.keywords(field).isEmpty());
    };
  }
}
