package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.Grade.MISSING_WORD;
import static tessera.index.search.fuzzy.Grade.OUTSIDE_HEADLINE;
import static tessera.index.search.fuzzy.Grade.TYPO;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
import tessera.index.postings.DocMarks;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Sieve;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.search.request.MatchOptions;

/** Gives any docs of a segment their {@linkplain Grade grades}, with one visit to each list. */
record Grader(SegmentTerms terms, UnionScratch scratch) {
  // The marks of a doc that has a word.
  private static final int EXACTLY = 2 * Postings.IN_HEADLINE;
  private static final int INEXACTLY = 2 * EXACTLY;

  private static final int SHARE_WORTH_DROPPING = 4;
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  /**
   * Keeps those of some ascending docs that have a grade or a better one, with their grades. It
   * looks at no typo or guess unless that grade is a near match's.
   *
   * @param source what has listed the docs
   */
  int keep(int[] docs, int[] grades, int count, int worst, @Nullable Sieve source) {
    if (count == 0) {
      return 0;
    }
    boolean isLoose = worst > Grade.EXACT;
    int[] words = isLoose ? terms.presentPlaces() : terms.exactPlaces();
    // Until the end, a grade is doubled, and odd if a word is not exactly in the headline.
    Arrays.fill(grades, 0, count, 2 * terms.gradeWith(words));
    int bound = 2 * Math.max(worst, TYPO - 1) + 1;
    int first = source == null || worst >= MISSING_WORD ? 0 : firstUnread(words, isLoose, source);
    DocMarks marks = scratch.marks;
    loadEnds(words, isLoose, docs[0], docs[count - 1]);
    marks.start(docs, count);
    int kept = count;
    for (int i = 0; i < words.length; i++) {
      int word = words[(first + i) % words.length];
      terms.exact(word).mark(marks, EXACTLY);
      addTiers(grades, kept, marks.marks);
      if (isLoose) {
        terms.inexact(word).mark(marks, INEXACTLY);
      }
      addWord(grades, kept, marks.marks, word, bound + 1);
      int left = i + 1 == words.length ? kept : countWithin(grades, kept, bound);
      if (left == 0) {
        return 0;
      }
      // Dropping a few costs more than testing them, since the marks would need a new table.
      if (left < kept - kept / SHARE_WORTH_DROPPING) {
        kept = DocBatch.keepScoring(docs, grades, kept, 0, bound);
        marks.start(docs, kept);
      } else {
        marks.clear();
      }
    }
    kept = finish(docs, grades, kept, Math.max(worst, Grade.IN_HEADLINE));
    if (terms.mayLackAllTelling(worst)) {
      kept = keepTelling(docs, grades, kept);
    }
    if (terms.hasWholeWords()) {
      findWhole(docs, grades, kept);
    }
    return worst == Grade.WHOLE ? DocBatch.keepScoring(docs, grades, kept, worst, worst) : kept;
  }

  /** Words that only link others make no match by themselves. */
  private int keepTelling(int[] docs, int[] grades, int count) {
    int[] passed = scratch.regraded;
    System.arraycopy(docs, 0, passed, 0, count);
    passed[terms.anyTelling().keep(passed, count)] = -1;
    int kept = 0;
    for (int i = 0, next = 0; i < count; i++) {
      int passes = docs[i] == passed[next] ? 1 : 0;
      docs[kept] = docs[i];
      grades[kept] = grades[i];
      kept += passes | ((grades[i] - MISSING_WORD) >>> SIGN_SHIFT);
      next += passes;
    }
    return kept;
  }

  private void findWhole(int[] docs, int[] grades, int count) {
    int[] passed = scratch.regraded;
    int whole = 0;
    for (int i = 0; i < count; i++) {
      passed[whole] = docs[i];
      whole += (grades[i] - 1) >>> SIGN_SHIFT;
    }
    for (int word = 0; whole > 0 && word < terms.wholeWords().size(); word++) {
      whole = terms.wholeWords().get(word).keepHeadline(passed, whole);
    }
    for (int i = 0, next = 0; next < whole; i++) {
      int passes = docs[i] == passed[next] ? 1 : 0;
      grades[i] -= passes;
      next += passes;
    }
  }

  private void loadEnds(int[] words, boolean isLoose, int first, int last) {
    int sum = 0;
    for (int link = 0; link < 2; link++) {
      for (int word : words) {
        sum += terms.exact(word).loadEnds(first, last, link);
        sum += isLoose ? terms.inexact(word).loadEnds(first, last, link) : 0;
      }
    }
    PrefetchBatch.keep(sum);
  }

  /** Where no word may be lacking, those that the docs were not listed by drop the most. */
  private int firstUnread(int[] words, boolean isLoose, Sieve source) {
    for (int i = 0; i < words.length; i++) {
      UnionPostings holders = isLoose ? terms.loose(words[i]) : terms.exact(words[i]);
      if (!source.reads(holders)) {
        return i;
      }
    }
    return 0;
  }

  private static void addTiers(int[] grades, int count, int[] marks) {
    for (int i = 0; i < count; i++) {
      grades[i] |= ~marks[i] & Postings.IN_HEADLINE;
    }
  }

  /** No grade goes past the worst that is given. */
  private void addWord(int[] grades, int count, int[] marks, int word, int worst) {
    int ofLacking = 2 * (MISSING_WORD + terms.letters(word));
    // A query of more words has no near matches, and its count would not fit.
    int ofOutside = terms.wordCount() > MatchOptions.MAX_NEAR_WORDS + 1 ? 0 : 2 * OUTSIDE_HEADLINE;
    for (int i = 0; i < count; i++) {
      int has = -marks[i] >> SIGN_SHIFT;
      int isOutside = has & ((marks[i] & Postings.IN_HEADLINE) - 1);
      grades[i] += (~has & ofLacking) + (isOutside & ofOutside);
    }
    for (int i = 0; i < count; i++) {
      int needsTypo = marks[i] & ~(marks[i] << 1) & INEXACTLY;
      grades[i] = Math.min(worst, grades[i] | (needsTypo * (2 * TYPO / INEXACTLY)));
    }
  }

  private static int countWithin(int[] grades, int count, int bound) {
    int beyond = 0;
    for (int i = 0; i < count; i++) {
      beyond += (bound - grades[i]) >>> SIGN_SHIFT;
    }
    return count - beyond;
  }

  private static int finish(int[] docs, int[] grades, int count, int worst) {
    for (int i = 0; i < count; i++) {
      int isExact = (grades[i] - 2 * TYPO) >> SIGN_SHIFT;
      grades[i] = (isExact & grades[i] & Grade.EXACT) | (~isExact & (grades[i] >>> 1));
    }
    return DocBatch.keepScoring(docs, grades, count, 0, worst);
  }
}
