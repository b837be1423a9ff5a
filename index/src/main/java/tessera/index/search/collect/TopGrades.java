package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.index.search.fuzzy.Grade;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.KnownDocs;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * The first so many matches by grade, with all that tie with the last. It reads no rank until the
 * end. Docs come in <i>runs</i>, each ascending and of one segment.
 */
final class TopGrades {
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  /** The docs of one run that have the grade of the edge. */
  private record Ties(LiveSegment live, int[] docs, int first, int knownCount)
      implements KnownDocs {
    @Override
    public int known(int index) {
      return docs[first + index];
    }

    @Override
    public int knownBefore(int doc, int least, int most) {
      return DocBatch.lowerBound(docs, first + least, first + most, doc) - first;
    }
  }

  private final int limit;
  private final RankOrder order;

  /** By run. */
  private final List<LiveSegment> segments = new ArrayList<>();

  // By row. The runs ascend.
  private int[] runs;
  private int[] docs;
  private int[] grades;
  private int count;

  /** The index of the newest run's first row. */
  private int runStart;

  private int edge = Grade.ANY;

  /** How many rows are better than the edge. */
  private int better;

  private int worst = Grade.ANY;

  /** One before which enough ties lie, or -1; and how many rows there were then. */
  private int pivot = -1;

  private int countAtPivot;

  TopGrades(int limit, RankOrder order) {
    this.limit = limit;
    this.order = order;
    int room = Math.min(2 * limit, DocBatch.CAPACITY) + DocBatch.FIRST_WANT;
    runs = new int[room];
    docs = new int[room];
    grades = new int[room];
  }

  void startRun(LiveSegment live) {
    if (runStart == count && !segments.isEmpty()) {
      segments.removeLast();
    }
    segments.add(live);
    runStart = count;
    worst = edge;
  }

  /** The grade of the last of the page, or {@link Grade#ANY} until that is full. */
  int edge() {
    return edge;
  }

  /** No further doc of this run is wanted if its grade is worse. */
  int worst() {
    return worst;
  }

  /** Takes a batch of the newest run, with the aside's scores as their grades. */
  void add(DocBatch batch) {
    if (batch.count == 0) {
      return;
    }
    if (count + batch.count > docs.length) {
      int room = 2 * count + batch.count;
      runs = Arrays.copyOf(runs, room);
      docs = Arrays.copyOf(docs, room);
      grades = Arrays.copyOf(grades, room);
    }
    System.arraycopy(batch.docs, 0, docs, count, batch.count);
    System.arraycopy(batch.aside().scores, 0, grades, count, batch.count);
    Arrays.fill(runs, count, count + batch.count, segments.size() - 1);
    count += batch.count;
    if (count >= limit) {
      trim();
    }
  }

  /** A pivot from which on only a grade better than the edge gets onto the page, which is full. */
  int pivotOfEdge() {
    if (pivot < 0 || count - countAtPivot > (limit - better) / 4) {
      List<Ties> ties = ties();
      pivot = order.pivotAfter(ties, limit - better, new int[ties.size()]);
      countAtPivot = count;
    }
    return pivot;
  }

  void addTo(Window window) {
    boolean isCut = count > limit;
    int end = isCut ? edge : Grade.ANY;
    if (window.isOrdered) {
      addInOrder(end, window);
    } else {
      for (int row = 0, run = -1, slot = 0; row < count; row++) {
        if (grades[row] < end) {
          slot = runs[row] == run ? slot : window.slotOf(segments.get(runs[row]));
          run = runs[row];
          window.add(slot, docs[row], Grade.keyOf(grades[row]), grades[row] == Grade.EXACT);
        }
      }
    }
    if (isCut) {
      order.addKnown(ties(), Grade.keyOf(edge), edge == Grade.EXACT, window);
    }
  }

  /** Those that are better than a grade. */
  private void addInOrder(int end, Window window) {
    long[] byGrade = new long[count];
    int rows = 0;
    for (int row = 0; row < count; row++) {
      byGrade[rows] = ((long) grades[row] << Integer.SIZE) | row;
      rows += grades[row] < end ? 1 : 0;
    }
    Arrays.sort(byGrade, 0, rows);
    Segment[] byRun = new Segment[segments.size()];
    Arrays.setAll(byRun, run -> segments.get(run).segment());
    int[] ownRuns = new int[rows];
    int[] ownDocs = new int[rows];
    for (int next = 0; next < rows; ) {
      int grade = grades[(int) byGrade[next]];
      int size = 0;
      for (; next < rows && grades[(int) byGrade[next]] == grade; next++, size++) {
        ownRuns[size] = runs[(int) byGrade[next]];
        ownDocs[size] = docs[(int) byGrade[next]];
      }
      RankedDocs sorted = new RankedDocs(byRun, ownRuns, ownDocs, size, size, true);
      for (int place = 0; place < size; place++) {
        int slot = window.slotOf(segments.get(sorted.part(place)));
        window.add(slot, sorted.doc(place), Grade.keyOf(grade), grade == Grade.EXACT);
      }
    }
  }

  private List<Ties> ties() {
    int[] tied = new int[count - better + 1];
    List<Ties> ties = new ArrayList<>();
    for (int row = 0, next = 0; row < count; ) {
      int run = runs[row];
      int first = next;
      for (; row < count && runs[row] == run; row++) {
        tied[next] = docs[row];
        next += (edge - 1 - grades[row]) >>> SIGN_SHIFT;
      }
      if (next > first) {
        ties.add(new Ties(segments.get(run), tied, first, next - first));
      }
    }
    return ties;
  }

  private void trim() {
    if (edge == Grade.ANY || countUpTo(0, edge - 1) >= limit) {
      edge = gradeOfLast();
      pivot = -1;
    }
    if (countUpTo(0, edge) < count) {
      int kept = keepUpToEdge(0, runStart, 0);
      count = keepUpToEdge(runStart, count, kept);
      runStart = kept;
    }
    better = countUpTo(0, edge - 1);
    int ownTies = count - runStart - countUpTo(runStart, edge - 1);
    worst = better + ownTies >= limit ? edge - 1 : edge;
  }

  /** A bisection, each step of which the compiler turns into a few vectors. */
  private int gradeOfLast() {
    int least = Grade.ANY;
    int most = Grade.WHOLE;
    for (int row = 0; row < count; row++) {
      least = Math.min(least, grades[row]);
      most = Math.max(most, grades[row]);
    }
    while (least < most) {
      int middle = least + ((most - least) >>> 1);
      boolean isEnough = countUpTo(0, middle) >= limit;
      most = isEnough ? middle : most;
      least = isEnough ? least : middle + 1;
    }
    return least;
  }

  private int countUpTo(int from, int grade) {
    int worse = 0;
    for (int row = from; row < count; row++) {
      worse += (grade - grades[row]) >>> SIGN_SHIFT;
    }
    return count - from - worse;
  }

  private int keepUpToEdge(int from, int to, int start) {
    int kept = start;
    for (int row = from; row < to; row++) {
      int grade = grades[row];
      runs[kept] = runs[row];
      docs[kept] = docs[row];
      grades[kept] = grade;
      kept += ~(edge - grade) >>> SIGN_SHIFT;
    }
    return kept;
  }
}
