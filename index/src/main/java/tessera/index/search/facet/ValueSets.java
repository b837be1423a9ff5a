package tessera.index.search.facet;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/**
 * Numbers the sets of ids that listings have in one field, such as a category with its ancestors.
 * So a cell of {@link FacetRows} stands for them all, and they are counted as one. Any thread.
 */
final class ValueSets {
  static final int NONE = -1;

  private static final int MAX_SETS = 1 << 15;
  private static final int MAX_MEMBERS = 32;

  /** What a set takes of the heap besides its members, in ints. */
  private static final int OVERHEAD = 24;

  private final Map<IntsRef, Integer> numbers = new HashMap<>();

  /** How many more ints all the fields of a table may take. */
  private final AtomicLong room;

  /** By number. An entry is written before its number is given to anyone. */
  private volatile int[][] members = {};

  ValueSets(AtomicLong room) {
    this.room = room;
  }

  /** That of a range of ids, or {@link #NONE} if it is new and there is no room. */
  synchronized int numberOf(IntsRef ids) {
    Integer known = numbers.get(ids);
    if (known != null) {
      return known;
    }
    int number = numbers.size();
    if (number == MAX_SETS
        || ids.length > MAX_MEMBERS
        || room.addAndGet(-OVERHEAD - ids.length) < 0) {
      return NONE;
    }
    int[] copy = Arrays.copyOfRange(ids.ints, ids.offset, ids.offset + ids.length);
    int[][] all = ArrayUtil.grow(members, number + 1);
    all[number] = copy;
    members = all;
    numbers.put(new IntsRef(copy, 0, copy.length), number);
    return number;
  }

  /** By number, for every set that a finished row names. */
  int[][] members() {
    return members;
  }
}
