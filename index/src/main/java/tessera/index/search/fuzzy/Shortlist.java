package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.index.search.plan.Sieve;
import tessera.index.search.plan.UnionPostings;

/** Chooses the {@link Sieve} that a segment's matches of a {@link Grade} or better all pass. */
final class Shortlist {
  /** Probing for the members of a list this thin costs less than a bitmap for it. */
  private static final int DOCS_PER_THIN_MEMBER = 4_096;

  private Shortlist() {}

  /**
   * Unless the grade is exact or a level's worst, those of better levels need not pass.
   *
   * @param withExact false if the exact matches need not
   */
  static Sieve of(SegmentTerms terms, int worst, boolean withExact) {
    int missing = Grade.wordsMissing(worst);
    boolean isNear = worst > Grade.EXACT;
    if (isNear && worst < Grade.worstLacking(missing)) {
      return withinLevel(terms, worst);
    }
    List<UnionPostings> words = new ArrayList<>(terms.wordCount() + 1);
    for (int word : isNear ? terms.presentPlaces() : terms.exactPlaces()) {
      words.add(isNear ? terms.loose(word) : terms.exact(word));
    }
    int enough = terms.wordCount() - missing;
    if (!withExact) {
      // It has some word in a way that counts as a typo, which may be rarer than any word.
      if (terms.wordCount() == 1) {
        words.clear();
      } else {
        enough++;
      }
      words.add(terms.anyInexact());
    } else if (worst == Grade.WHOLE) {
      words.addAll(terms.wholeWords());
      enough += terms.wholeWords().size();
    }
    return new Sieve(words, enough, worst < Grade.EXACT, List.of(), terms.live.segment().size());
  }

  /** A doc passes if it is in any of the thin lists, or in enough of the thick ones. */
  private static Sieve withinLevel(SegmentTerms terms, int worst) {
    List<UnionPostings> thin = new ArrayList<>();
    List<UnionPostings> thick = new ArrayList<>();
    int segmentSize = terms.live.segment().size();
    int most = segmentSize / DOCS_PER_THIN_MEMBER;
    int[] letters = new int[terms.wordCount()];
    int exactlyThick = 0;
    for (int word : terms.presentPlaces()) {
      UnionPostings exact = terms.exact(word);
      UnionPostings inexact = terms.inexact(word);
      boolean isExactThick = !addIfThin(exact, most, thin);
      boolean isInexactThick = !addIfThin(inexact, most, thin);
      if (isExactThick || isInexactThick) {
        thick.add(!isInexactThick ? exact : isExactThick ? terms.loose(word) : inexact);
        letters[word] = terms.letters(word);
      }
      exactlyThick += isExactThick ? 1 : 0;
    }
    int held = terms.wordCount() - Grade.wordsMissing(worst);
    int inside = held - Grade.wordsOutside(worst);
    inside += fewestLettersMissing(terms, letters, held) > Grade.lettersMissing(worst) ? 1 : 0;
    // A doc without a typo beats one with, whatever their headlines have.
    boolean needsHeadline = 2 * inside > held && !(Grade.hasTypo(worst) && exactlyThick >= held);
    int enough = needsHeadline ? inside : held;
    if (enough > held || (!Grade.hasTypo(worst) && exactlyThick < held)) {
      thick.clear();
    }
    return new Sieve(thick, enough, needsHeadline, thin, segmentSize);
  }

  private static boolean addIfThin(UnionPostings holders, int most, List<UnionPostings> thin) {
    holders.gauge();
    if (holders.size() <= most && !holders.isEmpty()) {
      thin.add(holders);
    }
    return holders.size() <= most;
  }

  private static int fewestLettersMissing(SegmentTerms terms, int[] letters, int held) {
    Arrays.sort(letters);
    int missing = terms.allLetters;
    for (int i = letters.length - held; i < letters.length; i++) {
      missing -= letters[i];
    }
    return missing;
  }
}
