package tessera.index.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.KeywordColumn;

/** The positions being worked on, and room for the work. One search or export uses it at a time. */
final class Batch {
  static final int CAPACITY = 2048;

  /** How many candidates a scan asks for at first. It doubles that while it needs more. */
  static final int FIRST_WANT = 32;

  final int[] positions = new int[CAPACITY];
  int count;

  /** For use within one step. */
  private final int[] spare = new int[CAPACITY + 1];

  final long[] bits = new long[512];

  final IntsRefBuilder ordinals = new IntsRefBuilder();
  final BytesRefBuilder value = new BytesRefBuilder();
  private long[] codes = {};

  private @Nullable Aside aside;

  Aside aside() {
    if (aside == null) {
      aside = new Aside();
    }
    return aside;
  }

  /** The code of each ordinal, in an array that the next call overwrites. */
  long[] codes(KeywordColumn column, int[] of, int ordinalCount) {
    codes = ArrayUtil.growNoCopy(codes, ordinalCount);
    column.codes(of, ordinalCount, codes, value);
    return codes;
  }

  static int nextWant(int want) {
    return Math.min(CAPACITY, 2 * want);
  }

  /** Keeps, in their order, the positions that the sieve would have dropped. */
  int keepRejected(Sieve sieve, int[] from, int fromCount) {
    System.arraycopy(from, 0, spare, 0, fromCount);
    int accepted = sieve.keep(spare, fromCount);
    spare[accepted] = -1;
    int kept = 0;
    for (int i = 0; i < fromCount; i++) {
      int position = from[i];
      from[kept] = position;
      kept += position == spare[i - kept] ? 0 : 1;
    }
    return kept;
  }

  /** The index of the first of some ascending positions that is at least this one. */
  static int lowerBound(int[] positions, int count, int position) {
    int found = Arrays.binarySearch(positions, 0, count, position);
    return found >= 0 ? found : -found - 1;
  }

  /** As {@link Clause#read}, from some ascending positions. */
  int copy(int[] source, int sourceCount, int from, int to, int want) {
    int first = from == 0 ? 0 : lowerBound(source, sourceCount, from);
    int available = lowerBound(source, sourceCount, to) - first;
    count = Math.min(want, available);
    System.arraycopy(source, first, positions, 0, count);
    return count == available ? to : source[first + count];
  }
}
