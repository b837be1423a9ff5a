package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.Grade.MISSING_WORD;
import static tessera.index.search.fuzzy.Grade.OUTSIDE_HEADLINE;
import static tessera.index.search.fuzzy.Grade.TYPO;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.postings.Postings;
import tessera.index.search.plan.Clause;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.DocMarks;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.LiveSegment;

/**
 * The sought words in one segment: who has each, and how near a listing comes to having them all.
 * Each word is looked up when first needed.
 */
public final class SegmentTerms {

  /**
   * The words that the segment may have, rarest first: their places in the query, and who has them.
   */
  private record Present(int[] numbers, List<UnionPostings> holders) {}

  private static final int WORDS_PER_YIELD_POINT = 16;

  /** So few are graded sooner than the exact matches among them are ruled out. */
  private static final int FEW_TO_GRADE = 32;

  // The marks of a doc that has a word.
  private static final int EXACTLY = 2 * Postings.IN_HEADLINE;
  private static final int INEXACTLY = 2 * EXACTLY;

  final LiveSegment live;

  /** The segment's place in the view. */
  private final int index;

  private final List<QueryTerm> words;
  private final LevelSurvey survey;
  private final DocBatch batch;
  private final SearchContext context;
  private final @Nullable UnionPostings[] exact;
  private final @Nullable UnionPostings[] inexact;
  private final @Nullable UnionPostings[] loose;
  private final int allLetters;
  private @Nullable UnionPostings anyInexact;
  private @Nullable Present present;
  private @Nullable NearMatches levels;

  SegmentTerms(
      LiveSegment live,
      int index,
      List<QueryTerm> words,
      LevelSurvey survey,
      DocBatch batch,
      SearchContext context) {
    this.index = index;
    this.context = context;
    this.live = live;
    this.words = words;
    this.batch = batch;
    exact = new UnionPostings[words.size()];
    this.survey = survey;
    inexact = new UnionPostings[words.size()];
    loose = new UnionPostings[words.size()];
    int letters = 0;
    for (QueryTerm word : words) {
      letters += word.letters();
    }
    allLetters = letters;
  }

  /** Every word, with no typo; null if a word is not here. An unfinished word comes last. */
  @Nullable Requirement allExactly() {
    List<UnionPostings> all = new ArrayList<>(words.size());
    for (int word = 0; word < words.size(); word++) {
      if (exact(word).isEmpty()) {
        return null;
      }
      all.add(exact(word));
    }
    // One word usually has matches, and the page then needs few of the small segments.
    return all.size() == 1 || hasLead(all) ? new Requirement(all, List.of()) : null;
  }

  /** Whether one listing has a word. */
  boolean has(int doc, int word, boolean loosely) {
    UnionPostings holders = loosely ? loose(word) : exact(word);
    batch.docs[0] = doc;
    return !holders.isEmpty() && holders.keep(batch.docs, 1) == 1;
  }

  /** Whether one listing's headline has every word, perhaps with typos. */
  boolean hasAllLooselyInHeadline(int doc) {
    for (int word = 0; word < words.size(); word++) {
      UnionPostings holders = loose(word);
      batch.docs[0] = doc;
      if (holders.keepHeadline(batch.docs, 1) == 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Gives a demand, with the least grade that meets it, for any listings that lack just so many
   * words. With none lacking, those that {@link #allExactly} finds are left out.
   */
  void near(int missing, BiConsumer<Requirement, Integer> requirements) {
    if (missing == 0 && !(mayHaveInexact() && mayHaveAll())) {
      return;
    }
    if (missing == 0 && survey.isPlainKeystroke && !hasOnlyGuesses()) {
      if (hasLead(present())) {
        Requirement exactly = allExactly();
        List<DocFilter> inexact = exactly == null ? List.of() : List.of(notAll(exactly.words()));
        requirements.accept(new Requirement(present(), inexact), leastGradeWithAll());
      }
    } else {
      Clause level = levels().get(missing);
      List<Clause> clauses =
          mayLackAllTelling(missing) ? List.of(level, anyTelling()) : List.of(level);
      if (level.size() > 0 && clauses.getLast().size() > 0) {
        requirements.accept(
            new Requirement(List.of(), List.of(), clauses),
            missing > 0 ? missing * MISSING_WORD : leastGradeWithAll());
      }
    }
  }

  private boolean mayLackAllTelling(int missing) {
    return missing > 0 && words.stream().filter(word -> word.isTelling).count() <= missing;
  }

  /** Words that only link others make no match by themselves. */
  private UnionPostings anyTelling() {
    UnionPostings all = emptyUnion();
    for (int word = 0; word < words.size(); word++) {
      if (words.get(word).isTelling) {
        all.addAll(loose(word));
      }
    }
    all.gauge();
    return all;
  }

  /**
   * As {@link Matches#read} to their end, for those of one of {@link #near}'s demands. The aside's
   * scores get their {@linkplain Grade grades}, and any past the worst that is wanted are dropped.
   */
  public int readGraded(Matches matches, int missing, int from, int want, int worst) {
    Plan plan = matches.plan;
    if (plan.plainLead() instanceof NearMatches.Level level) {
      int next = level.readGraded(from, plan.end(), want, worst);
      batch.keepScored((docs, count) -> DocFilter.keepAll(plan.filters(), docs, count));
      return next;
    }
    int next = matches.read(from, plan.end(), want, batch);
    if (missing > 0) {
      gradeByProbing(missing);
      return next;
    }
    // Without a word lacking, every near match has a typo.
    Arrays.fill(batch.aside().scores, 0, batch.count, TYPO + words.size() * OUTSIDE_HEADLINE);
    for (int word = 0; word < words.size() && batch.count > 0; word++) {
      batch.aside().score(loose(word)::keepHeadline, batch.docs, batch.count, -OUTSIDE_HEADLINE);
      batch.keepScoring(
          0, Math.min(worst, MISSING_WORD) + (words.size() - 1 - word) * OUTSIDE_HEADLINE);
    }
    return next;
  }

  /** Keeps those of the batch that lack no more than so many words, and grades them. */
  void gradeByProbing(int mostMissing) {
    DocMarks marks = batch.marks();
    marks.start();
    int[] numbers = bySize().numbers;
    Arrays.fill(batch.aside().scores, 0, batch.count, gradeOfNone());
    for (int i = 0; i < numbers.length && batch.count > 0; i++) {
      marks.clear();
      exact(numbers[i]).mark(marks, EXACTLY);
      inexact(numbers[i]).mark(marks, INEXACTLY);
      addMarks(marks.bits, Grade.ofHaving(letters(numbers[i])));
      batch.keepScoring(0, Grade.worstLacking(mostMissing + numbers.length - 1 - i));
    }
  }

  private void addMarks(int[] marks, int ofHaving) {
    int[] grades = batch.aside().scores;
    for (int i = 0, count = batch.count; i < count; i++) {
      int mark = marks[i];
      int has = -mark >> (Integer.SIZE - 1);
      int lacksExactly = ((mark & EXACTLY) - 1) >> (Integer.SIZE - 1);
      grades[i] =
          (grades[i] + (has & ofHaving) - (mark & Postings.IN_HEADLINE) * OUTSIDE_HEADLINE)
              | (has & lacksExactly & TYPO);
    }
  }

  /**
   * Keeps the near matches that lack no word, and those others that it would cost more to rule out.
   *
   * @param source holds all the docs
   */
  int keepLikelyWithAll(@Nullable UnionPostings source, int[] docs, int count) {
    int kept = DocFilter.keepAll(holders(true, source), docs, count);
    return kept > FEW_TO_GRADE && !anyInexact().equals(source) && anyInexact().isGauged()
        ? anyInexact().keep(docs, kept)
        : kept;
  }

  /** Keeps the listings that lack just so many words, and are no exact matches. */
  int keepLacking(int missing, @Nullable UnionPostings source, int[] docs, int count) {
    if (missing > 0) {
      return new MinimumMatch(present(), words.size() - missing, batch.aside()).keep(docs, count);
    }
    List<UnionPostings> tests = holders(true, source);
    tests.addAll(holders(false, source));
    int kept = DocFilter.keepAll(tests, docs, count);
    if (kept == 0) {
      return 0;
    }
    List<UnionPostings> inDoubt = new ArrayList<>(words.size());
    for (int word = 0; word < words.size(); word++) {
      if (!inexact(word).isEmpty()) {
        inDoubt.add(exact(word));
      }
    }
    return notAll(inDoubt).keep(docs, kept);
  }

  /** Those of the words that are one list, and so the quickest to test, or else of the others. */
  private List<UnionPostings> holders(boolean ofOneList, @Nullable UnionPostings except) {
    List<UnionPostings> some = new ArrayList<>(words.size());
    for (UnionPostings word : present()) {
      if (word.isOneList() == ofOneList && !word.equals(except)) {
        some.add(word);
      }
    }
    return some;
  }

  /** Those that have any word in some way that counts as a typo. */
  UnionPostings anyInexact() {
    if (anyInexact == null) {
      UnionPostings all = emptyUnion();
      for (int word = 0; word < words.size(); word++) {
        all.addAll(inexact(word));
      }
      anyInexact = all;
    }
    return anyInexact;
  }

  /** Whether some word's lists have been put off, which a doc may never need. */
  boolean hasListsToFind() {
    for (UnionPostings word : present()) {
      if (!word.isGauged()) {
        return true;
      }
    }
    return false;
  }

  int wordCount() {
    return words.size();
  }

  int letters(int word) {
    return words.get(word).letters();
  }

  /** That of a listing with none of the words. */
  int gradeOfNone() {
    return words.size() * MISSING_WORD + allLetters;
  }

  /** Who has each of the words that the segment may have, rarest first. */
  List<UnionPostings> present() {
    return bySize().holders;
  }

  /** Their places in the query. */
  int[] presentPlaces() {
    return bySize().numbers;
  }

  private NearMatches levels() {
    if (levels == null) {
      levels = new NearMatches(this, survey, batch, context);
    }
    return levels;
  }

  boolean hasOnlyGuesses() {
    for (QueryTerm word : words) {
      if (!word.hasOnlyGuesses()) {
        return false;
      }
    }
    return true;
  }

  /** Most guesses have no holder, and the words themselves need then not be looked up. */
  private boolean mayHaveInexact() {
    for (int word = 0; word < words.size(); word++) {
      if (inexact(word).mayHaveMember(batch)) {
        return true;
      }
    }
    return false;
  }

  /** Finds the lists of the word that a plan would read first, which often saves making one. */
  private static boolean hasLead(List<UnionPostings> all) {
    UnionPostings lead = all.getFirst();
    for (int i = 1; i < all.size(); i++) {
      lead = all.get(i).size() < lead.size() ? all.get(i) : lead;
    }
    lead.gauge();
    return !lead.isEmpty();
  }

  private boolean mayHaveAll() {
    for (int word = 0; word < words.size(); word++) {
      if (loose(word).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private Present bySize() {
    if (present == null) {
      present = new Present(inOrderOfSize(this::loose), new ArrayList<>(words.size()));
      for (int word : present.numbers) {
        present.holders.add(loose(word));
      }
    }
    return present;
  }

  /** The places of the words that have any holders, rarest first. */
  int[] inOrderOfSize(IntFunction<UnionPostings> holders) {
    int[] numbers = new int[words.size()];
    int[] sizes = new int[words.size()];
    int count = 0;
    for (int word = 0; word < words.size(); word++) {
      int size = holders.apply(word).size();
      if (size > 0) {
        int at = count++;
        for (; at > 0 && sizes[at - 1] > size; at--) {
          sizes[at] = sizes[at - 1];
          numbers[at] = numbers[at - 1];
        }
        sizes[at] = size;
        numbers[at] = word;
      }
    }
    return count == numbers.length ? numbers : Arrays.copyOf(numbers, count);
  }

  private DocFilter notAll(List<UnionPostings> all) {
    DocFilter hasAll = (docs, count) -> DocFilter.keepAll(all, docs, count);
    return (docs, count) -> batch.keepRejected(hasAll, docs, count);
  }

  private int leastGradeWithAll() {
    int grade = TYPO;
    for (UnionPostings word : present()) {
      grade += word.mayHaveHeadline() ? 0 : OUTSIDE_HEADLINE;
    }
    return grade;
  }

  UnionPostings emptyUnion() {
    return new UnionPostings(live.segment().size(), batch);
  }

  /** What the largest segment holds is the guide to the others, which may never have to look. */
  private UnionPostings measured(UnionPostings holders) {
    if (index == 0) {
      holders.gauge();
    }
    return holders;
  }

  UnionPostings exact(int word) {
    UnionPostings holders = exact[word];
    if (holders == null) {
      if ((word + 1) % WORDS_PER_YIELD_POINT == 0) {
        context.check();
      }
      holders = measured(words.get(word).exactlyIn(index, batch));
      exact[word] = holders;
    }
    return holders;
  }

  /** Those that have a word in some way that counts as a typo, and perhaps exactly too. */
  UnionPostings inexact(int word) {
    UnionPostings holders = inexact[word];
    if (holders == null) {
      context.check();
      holders = emptyUnion();
      words.get(word).addInexact(holders, index, batch);
      inexact[word] = measured(holders);
    }
    return holders;
  }

  UnionPostings loose(int word) {
    UnionPostings holders = loose[word];
    if (holders == null) {
      holders = exact(word);
      if (!inexact(word).isEmpty()) {
        holders = emptyUnion();
        holders.addAll(exact(word));
        holders.addAll(inexact(word));
      }
      loose[word] = holders;
    }
    return holders;
  }
}
