package tessera.store.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.ExactAlternatives;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.FilterRows;
import tessera.index.listing.Increments;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;

/**
 * How a line depends on what the listings hold when its turn comes.
 *
 * @param where selects its listings, if it names none
 * @param near if that has words, the listings that it spares though a search by it finds them
 * @param precondition must hold for each of its listings
 * @param restored see {@link Operation.Dependent}, also for {@code forgets} and {@code atMost}
 * @param filters those that it remembers or forgets
 */
public record DependentOperation(
    @Nullable ListingFilter where,
    @Nullable ListingFilter near,
    @Nullable Precondition precondition,
    @Nullable Increments increments,
    byte @Nullable [] restored,
    boolean forgets,
    @Nullable Long atMost,
    List<ExactFilter> filters) {
  static DependentOperation of(Operation.Dependent operation, Schema schema) {
    String verb = operation.plain() instanceof Operation.Delete ? "delete_where" : "patch_where";
    try {
      ListingFilter where = filter(verb, operation.where(), schema);
      // A program that builds its filter from an empty form should not empty the catalogue.
      if (where != null && where.asksNothing()) {
        throw INVALID_REQUEST.because(
            verb
                + ": has no condition, or an empty part that lets any listing through;"
                + " every listing is {\"id\": {\"exists\": true}}");
      }
      return new DependentOperation(
          where,
          where != null && where.hasWords()
              ? ListingFilter.parseNearMatches(requireNonNull(operation.where()), schema)
              : null,
          precondition(operation, schema),
          operation.increments(),
          operation.restored(),
          operation.forgets(),
          operation.atMost(),
          exactFilters(operation, schema));
    } catch (Refusal refusal) {
      throw refusal.at("line " + operation.line());
    }
  }

  int valueCount() {
    int remembered = filters.stream().mapToInt(it -> Math.max(1, it.values().size())).sum();
    return Math.max(where == null ? 0 : where.valueCount(), remembered)
        + (precondition == null ? 0 : precondition.valueCount());
  }

  boolean selectsByWords() {
    return (where != null && where.hasWords()) || (precondition != null && precondition.hasWords());
  }

  /** Those of its {@code if}. */
  public int conditionCount() {
    return precondition == null ? 0 : precondition.conditionCount();
  }

  public boolean readsListing() {
    return precondition != null || increments != null;
  }

  /**
   * The plain line that one with this rule comes to, for a listing as it is now.
   *
   * @throws Refusal if the precondition fails, or a sum cannot be made
   */
  public Batch.Line resolve(Batch.Line line, @Nullable Listing listing, Schema schema) {
    try {
      if (precondition != null && !precondition.holdsFor(listing, schema)) {
        throw Refusal.Code.PRECONDITION_FAILED.because(
            listing == null ? "does not exist, so \"if\" does not hold" : "\"if\" does not hold");
      }
      return increments != null && line.operation() instanceof Operation.Patch patch
          ? Batch.line(increments.addedTo(patch, listing), schema).of(line.id())
          : line;
    } catch (Refusal refusal) {
      String id = Json.excerpt(new String(line.id().bytes(), UTF_8));
      throw refusal.at("line " + line.operation().line() + ": listing " + id);
    }
  }

  private static List<ExactFilter> exactFilters(Operation.Dependent operation, Schema schema) {
    byte[] restored = operation.restored();
    if (restored != null && ExactFilter.isKey(new BytesRef(operation.id()))) {
      FieldVersions row = FieldVersions.decode(new BytesRef(restored), schema);
      return List.of(FilterRows.filterOf(row).orElseThrow());
    }
    byte[] where = operation.where();
    if (where == null
        || !(operation.plain() instanceof Operation.Delete)
        || (operation.version() == Operation.UNVERSIONED && !operation.forgets())) {
      return List.of();
    }
    // Only a listing for which the "if" holds could have been deleted.
    byte[] precondition = operation.precondition();
    try {
      return ExactAlternatives.in(
          precondition == null
              ? List.of(Json.read(where))
              : List.of(Json.read(where), Json.read(precondition)),
          schema);
    } catch (Refusal refusal) {
      throw refusal.at("delete_where");
    }
  }

  private static @Nullable Precondition precondition(Operation.Dependent operation, Schema schema) {
    byte[] json = operation.precondition();
    try {
      return json == null ? null : new Precondition(json, operation.where() == null, schema);
    } catch (Refusal refusal) {
      throw refusal.at("if");
    }
  }

  private static @Nullable ListingFilter filter(
      String name, byte @Nullable [] json, Schema schema) {
    try {
      return json == null ? null : ListingFilter.parse(json, schema);
    } catch (Refusal refusal) {
      throw refusal.at(name);
    }
  }
}
