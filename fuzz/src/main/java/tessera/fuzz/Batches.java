package tessera.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Projection;
import tessera.index.search.Searcher;
import tessera.index.search.request.ListingFilter;
import tessera.index.segment.IndexView;

/**
 * A batch is refused, or else can be indexed, and each of its listings comes back from the segment
 * as JSON. A batch that was accepted and then failed would take its whole flush with it.
 */
final class Batches implements Target {
  @Override
  public List<byte[]> seeds() {
    return Shop.utf8(
        List.of(
            Shop.put(1),
            Shop.put(2) + "{\"patch\": {\"id\": \"k2\", \"price\": 1.5e1, \"brand\": null}}\r\n",
            "\uFEFF{\"put\": {\"id\": 7, \"title\": \"Wi-Fi 日本語 ﬁ I’m 3.5\\\" 🫖\"}}",
            Shop.put(3)
                + "{\"patch\": {\"id\": \"k3\"}, \"add\": {\"stock\": -1}, \"if\": {\"stock\": {\"gt\": 0}}}",
            "{\"patch_where\": {\"$or\": [{\"tags\": {\"all\": [\"a\"]}}]}, \"set\": {\"stock\": 0}}",
            "{\"restore\": {\"id\": 7}, \"versions\": {\"deleted\": true, \"whole\": 5, \"fields\": {\"stock\": 7}, \"held\": {\"stock\": 0}}}",
            "{\"delete\": {\"id\": \"k\\ud83e\\uded6\"}}"));
  }

  @Override
  public boolean run(byte[] input) {
    Map<String, Listing> listings = new LinkedHashMap<>();
    try {
      for (Operation operation : OperationReader.parse(input, Shop.SCHEMA)) {
        String id = new String(operation.id(), UTF_8);
        switch (operation) {
          case Operation.Put put -> listings.put(id, put.listing());
          case Operation.Patch patch ->
              listings.computeIfPresent(id, (_, old) -> old.patched(patch));
          case Operation.Delete _ -> listings.remove(id);
          case Operation.Dependent dependent -> evaluate(dependent, listings.get(id));
        }
      }
    } catch (Refusal refused) {
      return false;
    }
    if (!listings.isEmpty()) {
      try (Arena arena = Arena.ofConfined()) {
        IndexView view = Shop.view(arena, Shop.open(Shop.segment(listings.values()), arena));
        listings.values().forEach(listing -> requireBack(view, listing));
      }
    }
    return true;
  }

  private static void requireBack(IndexView view, Listing listing) {
    var json = new BytesRefBuilder();
    boolean found = new Searcher().get(view, listing.id(), Projection.all(Shop.SCHEMA), json);
    if (!found) {
      throw new AssertionError(listing + " is not found by its id");
    }
    Shop.requireJson(json);
    if (!Listing.fromStored(listing.stored(), Shop.SCHEMA).equals(listing)) {
      throw new AssertionError(listing + " is not what its stored form gives");
    }
  }

  private static void evaluate(Operation.Dependent operation, @Nullable Listing listing) {
    Stream.of(operation.where(), operation.precondition())
        .filter(Objects::nonNull)
        .forEach(filter -> ListingFilter.parse(filter, Shop.SCHEMA).holdsFor(listing));
    if (operation.increments() != null && operation.plain() instanceof Operation.Patch patch) {
      operation.increments().addedTo(patch, listing);
    }
  }
}
