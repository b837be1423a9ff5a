package tessera.index.search.fuzzy;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.search.plan.DocBatch;

/**
 * What is known of one segment's matches, deleted or not: their docs, ascending, and their
 * {@linkplain Grade grades}. Knowledge goes in <i>steps</i>. Each is a range of docs with a
 * <i>bound</i>, and has just the matches that are of that grade or better. Bounds fall from step to
 * step, since a count needs all the first matches, and a page only the best of the later ones.
 */
final class GradedDocs {
  private static final int[] NONE = {};
  private static final int SIGN_SHIFT = Integer.SIZE - 1;
  private static final int NEARBY = 8;

  private int[] docs = NONE;
  private int[] grades = NONE;
  private int count;

  /** The end and the bound of each. The last ends with the segment. */
  private int[] steps;

  private int stepCount = 1;

  private final int bestOfAll;

  /** Takes a grade that no match reaches. */
  GradedDocs(int segmentSize, int bound) {
    steps = new int[] {segmentSize, bound, 0, 0, 0, 0};
    bestOfAll = bound + 1;
  }

  int count() {
    return count;
  }

  /** How many of them are of a grade or better. */
  int count(int worst) {
    if (worst >= steps[1]) {
      return count;
    }
    int worse = 0;
    for (int i = 0; i < count; i++) {
      worse += (worst - grades[i]) >>> SIGN_SHIFT;
    }
    return count - worse;
  }

  /** All the matches of a grade or better are known before this doc. */
  int frontier(int worst) {
    int frontier = 0;
    for (int step = 0; step < stepCount && steps[2 * step + 1] >= worst; step++) {
      frontier = steps[2 * step];
    }
    return frontier;
  }

  int boundAt(int doc) {
    return steps[2 * stepAt(doc) + 1];
  }

  int endOfStepAt(int doc) {
    return steps[2 * stepAt(doc)];
  }

  /**
   * Moves a grade's frontier on, within one step. The batch has the matches that this adds, with
   * their grades in the aside's scores.
   */
  void add(int to, int worst, DocBatch batch) {
    int from = frontier(worst);
    if (batch.count > 0) {
      merge(batch.docs, batch.aside().scores, batch.count);
    }
    int step = stepAt(from);
    steps = ArrayUtil.grow(steps, 2 * stepCount + 2);
    System.arraycopy(steps, 2 * step, steps, 2 * step + 2, 2 * (stepCount++ - step));
    steps[2 * step] = to;
    steps[2 * step + 1] = worst;
    joinSteps();
  }

  /** Takes it as known that no match has a grade past one bound and up to another. */
  void raise(int from, int to) {
    for (int step = 0; step < stepCount; step++) {
      int bound = steps[2 * step + 1];
      steps[2 * step + 1] = bound >= from ? Math.max(bound, to) : bound;
    }
    joinSteps();
  }

  /** Forgets the matches that are worse than a grade. */
  void limit(int worst) {
    if (worst >= steps[1]) {
      return;
    }
    count = DocBatch.keepScoring(docs, grades, count, Grade.WHOLE, worst);
    for (int step = 0; step < stepCount; step++) {
      steps[2 * step + 1] = Math.min(worst, steps[2 * step + 1]);
    }
    joinSteps();
  }

  /**
   * Fills a batch, and the aside's scores, with about so many of those in a range of docs and of
   * grades. Returns the first doc that it has not examined.
   */
  int copy(int from, int to, int best, int worst, int want, DocBatch batch) {
    int at = from == 0 ? 0 : DocBatch.lowerBound(docs, 0, count, from);
    int end = DocBatch.lowerBound(docs, at, count, to);
    int[] into = batch.docs;
    int[] scores = batch.aside().scores;
    int kept = 0;
    if (worst >= steps[1] && best <= bestOfAll) {
      kept = Math.min(want, end - at);
      System.arraycopy(docs, at, into, 0, kept);
      System.arraycopy(grades, at, scores, 0, kept);
      at += kept;
    }
    while (at < end && 2 * kept < want) {
      int stop = Math.min(end, at + want - kept);
      kept = DocBatch.copyScoring(docs, grades, at, stop, best, worst, into, scores, kept);
      at = stop;
    }
    batch.count = kept;
    return at == end ? to : docs[at];
  }

  /**
   * Keeps those of some ascending docs that it has with a grade or better, and gives their grades.
   */
  int keep(int[] some, int[] theirGrades, int someCount, int worst) {
    int kept = 0;
    for (int i = 0, at = 0; i < someCount; i++, at++) {
      int doc = some[i];
      if (at >= count || docs[at] != doc) {
        at = indexOf(doc, at);
        if (at == count || docs[at] != doc) {
          at--;
          continue;
        }
      }
      some[kept] = doc;
      theirGrades[kept] = grades[at];
      kept += ~(worst - grades[at]) >>> SIGN_SHIFT;
    }
    return kept;
  }

  /** Returns false if it cannot be written. */
  boolean writeTo(IntsRefBuilder out) {
    out.append(stepCount);
    for (int i = 0; i < 2 * stepCount; i++) {
      out.append(steps[i]);
    }
    out.append(count);
    return count == 0 || PackedMatches.write(docs, grades, count, out);
  }

  /** Starts from what another search has written at an index. */
  void readFrom(int[] ints, int index) {
    stepCount = ints[index];
    int at = index + 1 + 2 * stepCount;
    steps = Arrays.copyOfRange(ints, index + 1, at);
    count = ints[at];
    if (count > 0) {
      docs = new int[count];
      grades = new int[count];
      var _ = PackedMatches.read(ints, at + 1, docs, grades);
    }
  }

  private int stepAt(int doc) {
    int step = 0;
    while (step + 1 < stepCount && steps[2 * step] <= doc) {
      step++;
    }
    return step;
  }

  /** Drops the empty ones, and joins neighbours with one bound. */
  private void joinSteps() {
    int kept = 0;
    for (int step = 0; step < stepCount; step++) {
      if (kept == 0 || steps[2 * step] > steps[2 * kept - 2]) {
        kept += kept > 0 && steps[2 * step + 1] == steps[2 * kept - 1] ? 0 : 1;
        steps[2 * kept - 2] = steps[2 * step];
        steps[2 * kept - 1] = steps[2 * step + 1];
      }
    }
    stepCount = kept;
  }

  /** From the end backwards, so that it needs no room but its own. */
  private void merge(int[] newDocs, int[] newGrades, int newCount) {
    if (docs.length < count + newCount) {
      int room = count + Math.max(count, newCount);
      docs = Arrays.copyOf(docs, room);
      grades = Arrays.copyOf(grades, room);
    }
    int old = DocBatch.lowerBound(docs, 0, count, newDocs[newCount - 1]);
    System.arraycopy(docs, old, docs, old + newCount, count - old);
    System.arraycopy(grades, old, grades, old + newCount, count - old);
    int left = newCount;
    while (left > 0 && old > 0 && docs[old - 1] > newDocs[0]) {
      boolean takesOld = docs[old - 1] > newDocs[left - 1];
      docs[old + left - 1] = takesOld ? docs[old - 1] : newDocs[left - 1];
      grades[old + left - 1] = takesOld ? grades[old - 1] : newGrades[left - 1];
      old -= takesOld ? 1 : 0;
      left -= takesOld ? 0 : 1;
    }
    System.arraycopy(newDocs, 0, docs, old, left);
    System.arraycopy(newGrades, 0, grades, old, left);
    count += newCount;
  }

  /** That of the first known doc that is at least this one, from an index on. */
  private int indexOf(int doc, int least) {
    if (least + NEARBY <= count && docs[least + NEARBY - 1] >= doc) {
      int index = least;
      for (int i = least; i < least + NEARBY; i++) {
        index += (docs[i] - doc) >>> SIGN_SHIFT;
      }
      return index;
    }
    return DocBatch.lowerBound(docs, least, count, doc);
  }
}
