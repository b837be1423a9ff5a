package tessera.index.search.fuzzy;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import tessera.index.search.plan.RecordReader;
import tessera.index.search.plan.RecordWriter;

/** What the texts of some of a segment's listings score for one query, in 48 bits each. */
public final class CachedScores {
  public static final long UNKNOWN = -1;

  private static final int CHARS_PER_SCORE = 3;

  /** Past so many, those of earlier searches are dropped. */
  private static final int MAX_KEPT = 1_024;

  /** Scoring so few again costs less than writing the record. */
  private static final int FEW = 2;

  private static final int[] NO_DOCS = {};
  private static final long[] NONE = {};

  // Those of earlier searches, ascending.
  private int[] docs = NO_DOCS;
  private long[] scores = NONE;

  // Those of this one. Each doc has its score's index below it.
  private long[] newDocs = NONE;
  private long[] newScores = NONE;
  private int newCount;

  CachedScores() {}

  /** Reads back what {@link #write} gave. */
  CachedScores(RecordReader in) {
    docs = in.docs();
    scores = new long[docs.length];
    for (int i = 0; i < docs.length; i++) {
      scores[i] = in.bits(CHARS_PER_SCORE);
    }
  }

  public long get(int doc) {
    int at = Arrays.binarySearch(docs, doc);
    return at < 0 ? UNKNOWN : scores[at];
  }

  public void add(int doc, long score) {
    if (newCount < MAX_KEPT) {
      newDocs = ArrayUtil.grow(newDocs, (newCount | 15) + 1);
      newScores = ArrayUtil.grow(newScores, (newCount | 15) + 1);
      newDocs[newCount] = ((long) doc << Integer.SIZE) | newCount;
      newScores[newCount++] = score;
    }
  }

  boolean hasGrown() {
    return newCount > FEW || newCount > docs.length;
  }

  void write(RecordWriter out) {
    Arrays.sort(newDocs, 0, newCount);
    int oldCount = docs.length + newCount > MAX_KEPT ? 0 : docs.length;
    int[] allDocs = new int[oldCount + newCount];
    long[] allScores = new long[allDocs.length];
    for (int i = 0, old = 0, added = 0; i < allDocs.length; i++) {
      if (added == newCount || (old < oldCount && docs[old] < newDocs[added] >>> Integer.SIZE)) {
        allDocs[i] = docs[old];
        allScores[i] = scores[old++];
      } else {
        allDocs[i] = (int) (newDocs[added] >>> Integer.SIZE);
        allScores[i] = newScores[(int) newDocs[added++]];
      }
    }
    out.docs(allDocs, allDocs.length);
    for (long score : allScores) {
      out.bits(score, CHARS_PER_SCORE);
    }
  }
}
