package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The listings that another engine has found, which match whatever their words are. There is at
 * least one.
 *
 * @param points what each adds to its score, by id
 */
public record Also(Condition.Ids ids, Map<BytesRef, Integer> points) {
  public static final int MAX_IDS = 1_000;

  private static final List<String> MEMBERS = List.of("id", "points");

  static Optional<Also> read(RequestBody body, Schema schema) {
    return body.read("also", Also::pointsById).flatMap(points -> of(points, schema));
  }

  private static Map<BytesRef, Integer> pointsById(JsonNode list) {
    RequestBody.require(
        list.isArray() && list.valueStream().allMatch(entry -> entry.hasNonNull("id")),
        "must be a list of objects with an id, and perhaps points");
    if (list.size() > MAX_IDS) {
      throw TOO_LARGE.because("may hold up to " + MAX_IDS + " ids");
    }
    Map<BytesRef, Integer> points = new TreeMap<>();
    for (JsonNode entry : list) {
      RequestBody body = new RequestBody(entry, MEMBERS);
      points.putIfAbsent(
          new BytesRef(body.read("id", RequestBody::id).orElseThrow()),
          body.read("points", Relevance::points).orElse(0));
    }
    return points;
  }

  /** Those that a search names, if any, and the nearest, which get no points for that. */
  static Optional<Also> with(Optional<Also> given, List<BytesRef> nearest, Schema schema) {
    Map<BytesRef, Integer> points = new TreeMap<>(given.map(Also::points).orElse(Map.of()));
    nearest.forEach(id -> points.putIfAbsent(id, 0));
    return of(points, schema);
  }

  private static Optional<Also> of(Map<BytesRef, Integer> points, Schema schema) {
    return points.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Also(new Condition.Ids(schema.fields().getFirst(), points.keySet()), points));
  }

  Candidates asCandidates() {
    return Candidates.named(ids);
  }

  void addTo(Fingerprint fingerprint) {
    fingerprint.add(points.keySet());
    points.values().forEach(fingerprint::add);
  }
}
