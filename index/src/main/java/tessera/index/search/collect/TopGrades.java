package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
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

  /** The last of a short page that is full, if it has this grade. */
  @Nullable Hit lastIfOfGrade(long grade) {
    return limit <= MAX_BOUNDED && count >= limit && grades[groups.size() - 1] == grade
        ? inOrder().getLast()
        : null;
  }

  List<Hit> inOrder() {
    int sum = 0;
    for (Group group : groups) {
      for (int i = 0; i < group.count; i++) {
        sum += segmentOf(group, i).loadRank(group.docs[i]);
      }
    }
    PrefetchBatch.keep(sum);
    List<Hit> hits = new ArrayList<>(Math.min(count, limit));
    for (int i = 0; i < groups.size(); i++) {
      mergeRuns(groups.get(i), grades[i], hits);
    }
    return hits;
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

  private void mergeRuns(Group group, int grade, List<Hit> hits) {
    // For each run that is left: the index of its next doc, and that doc's rank.
    int[] heads = new int[Math.min(group.count, segments.size())];
    long[] ranks = new long[heads.length];
    int left = 0;
    for (int i = 0; i < group.count; i++) {
      if (i == 0 || group.runs[i] != group.runs[i - 1]) {
        ranks[left] = segmentOf(group, i).rank(group.docs[i]);
        heads[left++] = i;
      }
    }
    while (left > 0 && hits.size() < limit) {
      int best = first(group, heads, ranks, left);
      int at = heads[best]++;
      hits.add(new Hit(grade, false, segments.get(group.runs[at]), group.docs[at]));
      if (at + 1 < group.count && group.runs[at + 1] == group.runs[at]) {
        ranks[best] = segmentOf(group, at).rank(group.docs[at + 1]);
      } else {
        heads[best] = heads[--left];
        ranks[best] = ranks[left];
      }
    }
  }

  /** Ids are compared only among those of the highest rank. */
  private int first(Group group, int[] heads, long[] ranks, int left) {
    long highest = Long.MIN_VALUE;
    for (int run = 0; run < left; run++) {
      highest = Math.max(highest, ranks[run]);
    }
    int best = -1;
    for (int run = 0; run < left; run++) {
      if (ranks[run] == highest && (best < 0 || hasLesserId(group, heads[run], heads[best]))) {
        best = run;
      }
    }
    return best;
  }

  private boolean hasLesserId(Group group, int a, int b) {
    return Segment.compareIds(
            segmentOf(group, a), group.docs[a], segmentOf(group, b), group.docs[b])
        < 0;
  }

  private Segment segmentOf(Group group, int index) {
    return segments.get(group.runs[index]).segment();
  }
}
