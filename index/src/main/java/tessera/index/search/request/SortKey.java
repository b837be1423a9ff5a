package tessera.index.search.request;

import java.util.List;

/**
 * Where one key of a sort puts a listing. The least comes first.
 *
 * @param lowerTier whether it comes after the others of its value
 */
public record SortKey(long value, boolean lowerTier) implements Comparable<SortKey> {
  /** That of a listing without the field that is sorted by. */
  public static final SortKey ABSENT = new SortKey(Long.MAX_VALUE, true);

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
