package tessera.index.search.facet;

import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.PriorityQueue;
import tessera.index.columns.ValueCode;
import tessera.index.schema.Field;
import tessera.index.search.request.CodeIndex;

/**
 * How often each {@linkplain ValueCode code} of one field occurs. Values that share a code are one
 * group, whose count is no less than any of theirs. So only the leading groups need to be taken
 * apart.
 */
final class Groups {
  /** What a value must reach to be among the commonest. */
  record Bar(long count, long code) {
    static final Bar NONE = new Bar(1, -1);
  }

  private final Field field;
  private final CodeIndex index = new CodeIndex();

  /** Set to 0 when a group is taken. */
  private long[] counts = new long[16];

  Groups(Field field) {
    this.field = field;
  }

  void add(long code, long count) {
    int group = index.add(code);
    if (group == counts.length) {
      counts = ArrayUtil.growExact(counts, 4 * group);
    }
    counts[group] += count;
    Tally.requireRoom(field, index.size(), 0);
  }

  long code(int group) {
    return index.code(group);
  }

  long count(int group) {
    return counts[group];
  }

  /** The bar that the commonest so many would set if no values shared a code. */
  Bar guessBar(int limit) {
    if (index.size() <= limit) {
      return Bar.NONE;
    }
    PriorityQueue<Bar> worstOnTop =
        new PriorityQueue<>(limit) {
          @Override
          protected boolean lessThan(Bar a, Bar b) {
            return isWorse(a.count, a.code, b);
          }
        };
    for (int group = 0; group < index.size(); group++) {
      if (group < limit || !isWorse(counts[group], code(group), worstOnTop.top())) {
        worstOnTop.insertWithOverflow(new Bar(counts[group], code(group)));
      }
    }
    return worstOnTop.top();
  }

  /** Hands over each group that may hold a value as good as the bar, and has not been taken. */
  void take(Bar bar, IntConsumer taker) {
    for (int group = 0; group < index.size(); group++) {
      if (counts[group] > bar.count
          || (counts[group] == bar.count && !ValueCode.isSurelyAfter(code(group), bar.code))) {
        taker.accept(group);
        counts[group] = 0;
      }
    }
  }

  private static boolean isWorse(long count, long code, Bar than) {
    return count == than.count ? Long.compareUnsigned(code, than.code) > 0 : count < than.count;
  }
}
