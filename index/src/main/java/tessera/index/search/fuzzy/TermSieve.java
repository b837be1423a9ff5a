package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;

/** Rules out, many at a time, nearly all the terms that a segment lacks. One thread uses it. */
public final class TermSieve {
  private static final int STEP = 256;

  private final int[] hashes = new int[STEP];
  private final long[] bounds = new long[STEP];
  private final int[] passed = new int[STEP];

  /** Those that the segment may have. */
  public List<Term> sift(Segment segment, List<Term> terms) {
    List<Term> kept = new ArrayList<>();
    for (int from = 0; from < terms.size(); from += STEP) {
      int count = Math.min(STEP, terms.size() - from);
      for (int i = 0; i < count; i++) {
        hashes[i] = terms.get(from + i).hash();
      }
      int passedCount = segment.dictionary().index().sift(hashes, count, bounds, passed);
      for (int i = 0; i < passedCount; i++) {
        kept.add(terms.get(from + passed[i]));
      }
    }
    return kept;
  }
}
