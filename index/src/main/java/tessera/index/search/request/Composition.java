package tessera.index.search.request;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * How a search's first hits are rearranged, once all else has put them in order.
 *
 * @param positions for each pinned id, and then each slot of the lists of {@link Candidates}: where
 *     it is to stand, from 1, or {@link #FIRST_FREE}
 */
public record Composition(Optional<Spread> spread, List<Integer> positions) {
  /** The position of a pin that names none. */
  public static final int FIRST_FREE = 0;

  private static final int MAX_DEPTH = 1_000;
  private static final int USUAL_DEPTH = 200;

  /**
   * No more than {@code max} hits in each run of {@code per} share a value, while others match.
   * That holds for the first {@code depth} places.
   */
  public record Spread(Field field, int max, int per, int depth) {}

  /** Empty if nothing is to be moved. */
  static Optional<Composition> read(
      RequestBody body,
      Optional<PinnedIds> pins,
      Optional<Relevance> relevance,
      int limit,
      Schema schema) {
    Optional<Spread> spread = body.read("spread", given -> spread(given, limit, schema));
    List<Integer> positions = new ArrayList<>(pins.map(PinnedIds::positions).orElse(List.of()));
    relevance.ifPresent(
        scoring -> scoring.candidates.forEach(list -> positions.addAll(list.positions())));
    boolean movesAny = spread.isPresent();
    for (int position : positions) {
      movesAny |= position != FIRST_FREE;
    }
    return movesAny ? Optional.of(new Composition(spread, positions)) : Optional.empty();
  }

  static int position(JsonNode value) {
    return RequestBody.integer(value, 1, MAX_DEPTH);
  }

  /** So many hits are rearranged. There is room for pins that have to make way for each other. */
  public int depth() {
    int last = positions.stream().mapToInt(Integer::intValue).max().orElse(0);
    return Math.max(spread.map(Spread::depth).orElse(0), last + positions.size());
  }

  void addTo(Fingerprint fingerprint) {
    positions.forEach(fingerprint::add);
    spread.ifPresent(
        cap -> {
          fingerprint.addTypeOf(cap.field);
          List.of(cap.max, cap.per, cap.depth).forEach(fingerprint::add);
        });
  }

  private static Spread spread(JsonNode given, int limit, Schema schema) {
    RequestBody.require(
        given.hasNonNull("field") && given.hasNonNull("max"),
        "must be an object with field and max");
    RequestBody body = new RequestBody(given, List.of("field", "max", "per", "depth"));
    return new Spread(
        body.read("field", name -> SearchRequest.distinctField(name, schema)).orElseThrow(),
        body.read("max", Composition::position).orElseThrow(),
        body.read("per", Composition::position).orElse(Math.max(limit, 1)),
        body.read("depth", Composition::position).orElse(USUAL_DEPTH));
  }
}
