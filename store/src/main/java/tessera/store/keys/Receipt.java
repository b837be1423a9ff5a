package tessera.store.keys;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a logged batch was answered, and the digest of its body if it had a key.
 *
 * @param stale null unless an operation had a version
 */
public record Receipt(long digest, long seq, List<String> missing, @Nullable List<String> stale) {
  /** Stands between the two lists when they are stored as one. No id is empty. */
  private static final String DIVIDER = "";

  static Receipt of(long digest, long seq, List<String> ids) {
    int divider = ids.indexOf(DIVIDER);
    return divider < 0
        ? new Receipt(digest, seq, ids, null)
        : new Receipt(digest, seq, ids.subList(0, divider), ids.subList(divider + 1, ids.size()));
  }

  List<String> ids() {
    return stale == null
        ? missing
        : Stream.of(missing, List.of(DIVIDER), stale).flatMap(List::stream).toList();
  }
}
