package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import tessera.index.search.plan.CachedList;
import tessera.index.search.plan.QueryCache;
import tessera.index.search.plan.RecordReader;
import tessera.index.search.plan.RecordWriter;

/**
 * A record of the {@link QueryCache}, as one search reads it and adds to it: what is known of one
 * query's matches in one segment, whatever has been deleted or patched there.
 */
final class CachedMatches {
  final CachedList exact;

  /** See {@link WholeMatches}. */
  final CachedList whole;

  private final int segmentSize;
  private final boolean isOld;

  /** The {@linkplain QueryExpansion#decisions decisions} for which the levels and scores hold. */
  private String decisions = "";

  /** By the number of words missing. */
  private final List<CachedLevel> levels = new ArrayList<>(2);

  private CachedScores scores;

  CachedMatches(int segmentSize) {
    this.segmentSize = segmentSize;
    isOld = false;
    exact = new CachedList(segmentSize);
    whole = new CachedList(segmentSize);
    scores = new CachedScores();
  }

  CachedMatches(int segmentSize, QueryCache.Found found) {
    RecordReader in = found.record();
    this.segmentSize = segmentSize;
    isOld = found.isOld();
    exact = new CachedList(segmentSize, in);
    whole = new CachedList(segmentSize, in);
    decisions = in.text();
    for (int missing = 0, count = in.number(); missing < count; missing++) {
      levels.add(new CachedLevel(segmentSize, missing, in));
    }
    scores = new CachedScores(in);
  }

  void write(RecordWriter out) {
    exact.write(out);
    whole.write(out);
    out.text(decisions).number(levels.size());
    for (CachedLevel level : levels) {
      level.write(out);
    }
    scores.write(out);
  }

  boolean isWorthWriting() {
    boolean hasGrown = exact.hasGrown() || whole.hasGrown() || scores.hasGrown();
    for (int i = 0; i < levels.size(); i++) {
      hasGrown |= levels.get(i).hasGrown();
    }
    return isOld || hasGrown;
  }

  CachedLevel level(int missing, String decided) {
    follow(decided);
    while (levels.size() <= missing) {
      levels.add(new CachedLevel(segmentSize, levels.size()));
    }
    return levels.get(missing);
  }

  /** Tells a survey how many near matches earlier searches have found. */
  void report(LevelSurvey survey, String decided) {
    follow(decided);
    for (int missing = 0; missing < levels.size(); missing++) {
      CachedList list = levels.get(missing).list;
      survey.add(missing, list.knownCount(), list.frontier());
    }
  }

  CachedScores scores(String decided) {
    follow(decided);
    return scores;
  }

  private void follow(String decided) {
    if (!decisions.equals(decided)) {
      decisions = decided;
      levels.clear();
      scores = new CachedScores();
    }
  }
}
