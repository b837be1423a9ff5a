package tessera.index.search.relevance;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Window;
import tessera.index.segment.ListingReader;

/**
 * Follows the {@link NumberPart} of the rank field. That field's column has 0 for a listing that
 * lacks it, so only the stored listing tells the two apart.
 */
record AbsentRanks(int index, Schema schema, SearchContext context) implements ScorePart {
  @Override
  public void score(Window window, Scores scores) {
    double[] values = scores.numbers(index);
    int[] zeros = IntStream.range(0, window.size()).filter(row -> values[row] == 0).toArray();
    ListingReader listings = new ListingReader();
    for (int row : zeros) {
      Hit hit = window.hit(row);
      listings.add(hit.live(), hit.doc());
    }
    String name = schema.rank().name();
    Projection rank = Projection.of(List.of(name), schema);
    BytesRefBuilder json = new BytesRefBuilder();
    for (int i = 0; listings.next(); i++) {
      context.check();
      json.clear();
      rank.write(listings.written(), listings.overlay(), json);
      if (!Json.MAPPER.readTree(json.bytes(), 0, json.length()).hasNonNull(name)) {
        values[zeros[i]] = Double.NaN;
      }
    }
  }
}
