package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;

/**
 * The listings that a search puts first, whatever its words are.
 *
 * @param ids distinct, as UTF-8, and at least one
 * @param filters the search's own, with its quotes and minus signs, which they must pass
 */
public record PinnedIds(List<byte[]> ids, Query filters) {
  private static final int MAX_IDS = 100;

  static Optional<PinnedIds> read(RequestBody body, Query query) {
    return body.read("pinned", list -> RequestBody.ids(list, MAX_IDS))
        .filter(ids -> !ids.isEmpty())
        .map(
            ids ->
                new PinnedIds(
                    ids.stream().distinct().map(id -> id.getBytes(UTF_8)).toList(),
                    query.withoutWords()));
  }

  void addTo(Fingerprint fingerprint) {
    ids.forEach(id -> fingerprint.add(List.of(new BytesRef(id))));
  }
}
