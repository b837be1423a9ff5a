package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.search.fuzzy.Grade;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * The first so many near matches. Grades are few, so it keeps the docs of each together, and reads
 * no rank until the end. Docs come in <i>runs</i>, each ascending and of one segment.
 */
final class TopGrades {
  private static final int[] NONE = {};

  /** Putting a longer page in order for each run would cost more than it saves. */
  private static final int MAX_BOUNDED = 32;

  /** The docs of one grade. */
  private static final class Group {
    int[] docs = NONE;
    int[] runs = NONE;
    int count;
    int countOfLastRun;

    int countOf(int run) {
      return count > 0 && runs[count - 1] == run ? countOfLastRun : 0;
    }

    void add(int run, int doc) {
      if (count == docs.length) {
        docs = Arrays.copyOf(docs, 2 * count + 8);
        runs = Arrays.copyOf(runs, docs.length);
      }
      countOfLastRun = countOf(run) + 1;
      docs[count] = doc;
      runs[count++] = run;
    }
  }

  private final int limit;

  /** By run. */
  private final List<LiveSegment> segments = new ArrayList<>();

  // Best first. Only the last can have docs that are past the limit.
  private final List<Group> groups = new ArrayList<>();
  private int[] grades = new int[16];

  private int count;
  private int worst = Grade.ANY;

  TopGrades(int limit) {
    this.limit = limit;
  }

  void startRun(LiveSegment live) {
    segments.add(live);
    trim();
  }

  /** No further doc of this run is wanted if its grade is worse. */
  int worst() {
    return worst;
  }

  void add(int doc, int grade) {
    int at = Arrays.binarySearch(grades, 0, groups.size(), grade);
    if (at < 0) {
      at = ~at;
      grades = ArrayUtil.grow(grades, groups.size() + 1);
      System.arraycopy(grades, at, grades, at + 1, groups.size() - at);
      grades[at] = grade;
      groups.add(at, new Group());
    }
    groups.get(at).add(segments.size() - 1, doc);
    count++;
    trim();
  }

  /**
   * A hit that is no earlier than the last of the page, if that is full. Unless the page is short
   * and ends in this grade, it takes a run that alone has enough of the last grade.
   */
  @Nullable Hit bound(long grade) {
    if (count < limit) {
      return null;
    }
    if (limit <= MAX_BOUNDED && grades[groups.size() - 1] == grade) {
      Group last = groups.getLast();
      int place = limit - (count - last.count) - 1;
      RankedDocs sorted = sorted(last, place + 1, true);
      return new Hit(grade, false, segments.get(sorted.part(place)), sorted.doc(place));
    }
    Group last = groups.getLast();
    int needed = limit - (count - last.count);
    return last.runs[needed - 1] != last.runs[0]
        ? null
        : new Hit(
            grades[groups.size() - 1], false, segments.get(last.runs[0]), last.docs[needed - 1]);
  }

  void addTo(Window window) {
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      int taken = Math.min(group.count, window.lacking());
      RankedDocs sorted =
          window.isOrdered || taken < group.count ? sorted(group, taken, window.isOrdered) : null;
      for (int place = 0, run = -1, slot = 0; place < taken; place++) {
        int next = sorted == null ? group.runs[place] : sorted.part(place);
        slot = next == run ? slot : window.slotOf(segments.get(next));
        run = next;
        window.add(slot, sorted == null ? group.docs[place] : sorted.doc(place), grades[i], false);
      }
    }
  }

  private RankedDocs sorted(Group group, int taken, boolean inOrder) {
    Segment[] byRun = new Segment[segments.size()];
    for (int run = 0; run < byRun.length; run++) {
      byRun[run] = segments.get(run).segment();
    }
    return new RankedDocs(byRun, group.runs, group.docs, group.count, taken, inOrder);
  }

  private void trim() {
    if (count < limit) {
      return;
    }
    while (count - groups.getLast().count >= limit) {
      count -= groups.removeLast().count;
    }
    Group last = groups.getLast();
    boolean isFilled = count - last.count + last.countOf(segments.size() - 1) >= limit;
    worst = grades[groups.size() - 1] - (isFilled ? 1 : 0);
  }
}
