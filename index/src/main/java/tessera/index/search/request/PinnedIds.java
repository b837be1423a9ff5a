package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.ranking.ListLimits.MAX_PINS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import tools.jackson.databind.JsonNode;

/**
 * The listings that a search puts first, whatever its words are.
 *
 * @param ids distinct, as UTF-8, and at least one
 * @param positions one for each id: see {@link Composition#positions}
 * @param filters the search's own, with its quotes and minus signs, which they must pass
 */
public record PinnedIds(List<byte[]> ids, List<Integer> positions, Query filters) {

  static Optional<PinnedIds> read(RequestBody body, Query query) {
    return body.read("pinned", PinnedIds::positionsById)
        .filter(pins -> !pins.isEmpty())
        .map(
            pins ->
                new PinnedIds(
                    pins.keySet().stream().map(id -> id.getBytes(UTF_8)).toList(),
                    List.copyOf(pins.values()),
                    query.withoutWords()));
  }

  /** In the order of the list, where an id counts the first time. */
  private static Map<String, Integer> positionsById(JsonNode list) {
    RequestBody.require(list.isArray(), "must be a list of ids");
    if (list.size() > MAX_PINS) {
      throw TOO_LARGE.because("may hold up to " + MAX_PINS + " ids");
    }
    Map<String, Integer> pins = new LinkedHashMap<>();
    for (JsonNode pin : list) {
      if (pin.hasNonNull("id")) {
        RequestBody body = new RequestBody(pin, List.of("id", "position"));
        pins.putIfAbsent(
            body.read("id", RequestBody::id).orElseThrow(),
            body.read("position", Composition::position).orElse(Composition.FIRST_FREE));
      } else {
        pins.putIfAbsent(RequestBody.id(pin), Composition.FIRST_FREE);
      }
    }
    return pins;
  }

  void addTo(Fingerprint fingerprint) {
    ids.forEach(id -> fingerprint.add(List.of(new BytesRef(id))));
  }
}
