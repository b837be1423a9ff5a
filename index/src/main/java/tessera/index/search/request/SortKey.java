package tessera.index.search.request;

import java.util.List;

/**
 * Where one key of a sort puts a listing. The least comes first.
 *
 * @param lowerTier whether it comes after the others of its value
 */
public record SortKey(long value, boolean lowerTier) implements Comparable<SortKey> {
  /** That of a listing that lacks the field sorted by, or is not scored, or is not pinned. */
  public static final SortKey LAST = new SortKey(Long.MAX_VALUE, true);

  /** Compares two listings' keys in one sort, the first key first. */
  public static int compare(List<SortKey> a, List<SortKey> b) {
    int order = 0;
    for (int i = 0; i < a.size() && order == 0; i++) {
      order = a.get(i).compareTo(b.get(i));
    }
    return order;
  }

  @Override
  public int compareTo(SortKey other) {
    return value != other.value
        ? Long.compare(value, other.value)
        : Boolean.compare(lowerTier, other.lowerTier);
  }
}
