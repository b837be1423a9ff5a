package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import tessera.index.search.plan.CachedList;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.RecordReader;
import tessera.index.search.plan.RecordWriter;

/**
 * What searches have found of a segment's near matches that lack just so many words: the first of
 * them, which a count reads, and the best with their grades, which a page reads.
 *
 * <p>A page wants ever better grades as it reads on. So the segment is divided into spans, and all
 * the docs of each that reach its own worst grade are known.
 */
final class CachedLevel {
  /** Fills the batch as {@link NearMatches.Level#readGraded} does. It may leave worse grades in. */
  interface Grader {
    int readUpTo(int end);
  }

  private static final int NOTHING_KNOWN = 0;
  private static final int MAX_GRADED = 4_096;
  private static final int MAX_GRADED_PER_PASSING = 4;
  private static final int[] NONE = {};

  /** It starts where the one before it ends. */
  private static final class Span {
    final int worst;
    int end;
    int[] docs = NONE;
    int[] grades = NONE;
    int count;

    Span(int end, int worst) {
      this.end = end;
      this.worst = worst;
    }

    Span add(int[] moreDocs, int[] moreGrades, int from, int to) {
      docs = ArrayUtil.grow(docs, count + to - from);
      grades = ArrayUtil.grow(grades, count + to - from);
      System.arraycopy(moreDocs, from, docs, count, to - from);
      System.arraycopy(moreGrades, from, grades, count, to - from);
      count += to - from;
      return this;
    }

    int indexOf(int doc) {
      int found = Arrays.binarySearch(docs, 0, count, doc);
      return found < 0 ? ~found : found;
    }

    Span between(int from, int to) {
      return new Span(to, worst).add(docs, grades, indexOf(from), indexOf(to));
    }
  }

  final CachedList list;

  /** No doc has a lesser one. */
  int leastGrade;

  private final int missing;
  private final List<Span> spans = new ArrayList<>(2);
  private int gradedCount;
  private boolean hasNewGrades;

  CachedLevel(int segmentSize, int missing) {
    this.missing = missing;
    list = new CachedList(segmentSize);
    leastGrade = Grade.bestLacking(missing);
    spans.add(new Span(segmentSize, NOTHING_KNOWN));
  }

  /** Reads back what {@link #write} gave. */
  CachedLevel(int segmentSize, int missing, RecordReader in) {
    this.missing = missing;
    list = new CachedList(segmentSize, in);
    if (list.size() == 0 && list.isComplete()) {
      return;
    }
    leastGrade = Grade.unpack(in.number(), missing);
    for (int end = 0; end < segmentSize; ) {
      Span span = new Span(end += in.number(), in.number());
      span.docs = in.docs();
      span.count = span.docs.length;
      span.grades = new int[span.count];
      for (int i = 0; i < span.count; i++) {
        span.grades[i] = Grade.unpack(in.number(), missing);
      }
      gradedCount += span.count;
      spans.add(span);
    }
  }

  void write(RecordWriter out) {
    list.write(out);
    if (list.size() == 0 && list.isComplete()) {
      return;
    }
    out.number(Grade.pack(leastGrade));
    int start = 0;
    for (Span span : spans) {
      out.number(span.end - start).number(span.worst).docs(span.docs, span.count);
      for (int i = 0; i < span.count; i++) {
        out.number(Grade.pack(span.grades[i]));
      }
      start = span.end;
    }
  }

  boolean hasGrown() {
    return hasNewGrades || list.hasGrown();
  }

  /** False if it lacks the grades, and far more docs would need one than pass the filters. */
  boolean serves(int from, int worst, int passing) {
    return spans.get(spanAt(from)).worst >= Math.min(worst, Grade.worstLacking(missing))
        || list.size() <= MAX_GRADED_PER_PASSING * passing;
  }

  /** As {@link NearMatches.Level#readGraded}. */
  int readGraded(int from, int to, int want, int worst, Grader grader, DocBatch batch) {
    int bound = Math.min(worst, Grade.worstLacking(missing));
    int index = spanAt(from);
    Span span = spans.get(index);
    boolean isKnown = span.worst >= bound;
    int next;
    if (isKnown) {
      next = batch.copy(span.docs, span.count, from, Math.min(to, span.end), want);
      System.arraycopy(span.grades, span.indexOf(from), batch.aside().scores, 0, batch.count);
    } else {
      next = grader.readUpTo(Math.min(to, span.end));
    }
    batch.keepScoring(0, bound);
    if (!isKnown && gradedCount < MAX_GRADED) {
      learn(index, from, next, bound, batch);
    }
    return next;
  }

  /** Puts the batch in place of a range of the span at an index. */
  private void learn(int index, int from, int to, int worst, DocBatch batch) {
    int start = index == 0 ? 0 : spans.get(index - 1).end;
    Span old = spans.remove(index);
    if (to < old.end) {
      spans.add(index, old.between(to, old.end));
    }
    Span learnt;
    if (from == start && index > 0 && spans.get(index - 1).worst == worst) {
      learnt = spans.get(index - 1);
      learnt.end = to;
    } else {
      learnt = new Span(to, worst);
      spans.add(index, learnt);
    }
    learnt.add(batch.docs, batch.aside().scores, 0, batch.count);
    if (from > start) {
      spans.add(index, old.between(start, from));
    }
    gradedCount += batch.count - (old.indexOf(to) - old.indexOf(from));
    hasNewGrades = true;
  }

  private int spanAt(int doc) {
    int index = 0;
    while (spans.get(index).end <= doc) {
      index++;
    }
    return index;
  }
}
