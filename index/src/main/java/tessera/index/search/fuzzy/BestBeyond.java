package tessera.index.search.fuzzy;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.search.plan.DocBatch;

/**
 * What a page has found past a {@link Level}'s frontier, where it sought only docs that beat its
 * worst. So it goes in <i>steps</i>, each with all the docs of a range that have a grade or better.
 */
final class BestBeyond {
  private static final int[] NONE = {};

  // A page that needs more is no shopper's.
  private static final int MAX_DOCS = 2 * DocBatch.CAPACITY;
  private static final int MAX_STEPS = 64;

  private int start;

  /** For each step, its end and its worst grade. */
  private int[] steps = NONE;

  private int stepCount;
  private int[] docs = NONE;
  private int[] grades = NONE;
  private int count;

  /** As {@link Level#readGraded}, but with worse docs too; or returns {@code from} if it cannot. */
  int read(int from, int to, int want, int worst, DocBatch batch) {
    int end = from;
    for (int step = 0; from >= start && step < stepCount; step++) {
      if (steps[2 * step] > from) {
        if (steps[2 * step + 1] < worst) {
          break;
        }
        end = steps[2 * step];
      }
    }
    return end == from
        ? from
        : batch.copyScored(docs, grades, count, from, Math.min(to, end), want);
  }

  /** Takes a batch with all those of a range, in place of any later ones. Says whether it has. */
  boolean add(int from, int to, int worst, DocBatch batch) {
    if (stepCount == 0 || from < start || from > steps[2 * stepCount - 2]) {
      start = from;
      stepCount = 0;
      count = 0;
    }
    while (stepCount > 0 && (stepCount == 1 ? start : steps[2 * stepCount - 4]) >= from) {
      stepCount--;
    }
    while (count > 0 && docs[count - 1] >= from) {
      count--;
    }
    if (stepCount > 0) {
      steps[2 * stepCount - 2] = from;
    }
    if (stepCount == MAX_STEPS || count + batch.count > MAX_DOCS) {
      return false;
    }
    stepCount += stepCount > 0 && steps[2 * stepCount - 1] == worst ? 0 : 1;
    steps = ArrayUtil.grow(steps, 2 * stepCount);
    steps[2 * stepCount - 2] = to;
    steps[2 * stepCount - 1] = worst;
    docs = ArrayUtil.grow(docs, count + batch.count);
    grades = ArrayUtil.grow(grades, count + batch.count);
    System.arraycopy(batch.docs, 0, docs, count, batch.count);
    System.arraycopy(batch.aside().scores, 0, grades, count, batch.count);
    count += batch.count;
    return true;
  }

  /** As {@link Level#writeTo}. */
  boolean writeTo(IntsRefBuilder out) {
    out.append(start);
    out.append(stepCount);
    for (int i = 0; i < 2 * stepCount; i++) {
      out.append(steps[i]);
    }
    out.append(count);
    return count == 0 || PackedMatches.write(docs, grades, count, out);
  }

  /** As {@link Level#readFrom}. */
  int readFrom(int[] ints, int index) {
    start = ints[index];
    stepCount = ints[index + 1];
    int at = index + 2 + 2 * stepCount;
    steps = ArrayUtil.copyOfSubArray(ints, index + 2, at);
    count = ints[at];
    docs = new int[count];
    grades = new int[count];
    return count == 0 ? at + 1 : PackedMatches.read(ints, at + 1, docs, grades);
  }
}
