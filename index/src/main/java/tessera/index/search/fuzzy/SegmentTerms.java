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
import tessera.index.search.plan.MatchCache;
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

  private static final int WORDS_PER_YIELD_POINT = 16;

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
  final int allLetters;
  private @Nullable UnionPostings anyInexact;
  private int @Nullable [] presentPlaces;
  private int @Nullable [] exactPlaces;
  private @Nullable Levels levels;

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
    if (countOfAbsent(false, 0) > 0) {
      return null;
    }
    boolean isKept = words.size() > 1 && MatchCache.serves(live.segment());
    if (!isKept || !levels().exact().isRecalled()) {
      List<UnionPostings> all = new ArrayList<>(words.size());
      boolean arePlain = true;
      boolean areDense = true;
      for (int word = 0; word < words.size(); word++) {
        if (exact(word).isEmpty()) {
          return null;
        }
        all.add(exact(word));
        Postings list = exact(word).asWord();
        arePlain &= list != null;
        areDense &= list != null && list.isDense();
      }
      // One word usually has matches, and the page then needs few of the small segments.
      if (all.size() > 1 && !hasLead(all)) {
        return null;
      }
      // A plan of plain lists grades nothing, but only a level can be recalled.
      if (all.size() == 1 || (arePlain && (!isKept || areDense))) {
        return new Requirement(List.copyOf(all), List.of());
      }
    }
    Level level = levels().exact();
    return level.size() == 0 ? null : new Requirement(List.of(level), List.of());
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
    if (countOfAbsent(true, missing) > missing || (missing == 0 && !mayHaveNearWithAll())) {
      return;
    }
    Level level = levels().near(missing);
    if (level.size() == 0) {
      return;
    }
    List<Clause> clauses =
        mayLackAllTelling(missing) ? List.of(level, anyTelling()) : List.of(level);
    if (clauses.getLast().size() > 0) {
      requirements.accept(new Requirement(List.of(), List.of(), clauses), leastGrade(level));
    }
  }

  /** How many words no listing here has, by their terms alone; or any number past the most. */
  private int countOfAbsent(boolean loosely, int most) {
    int absent = 0;
    for (int i = 0; i < words.size() && absent <= most; i++) {
      if ((i + 1) % WORDS_PER_YIELD_POINT == 0) {
        context.check();
      }
      QueryTerm word = words.get(i);
      absent += word.mayBeExactlyIn(index) || (loosely && word.mayBeInexactlyIn(index)) ? 0 : 1;
    }
    return absent;
  }

  private boolean mayHaveNearWithAll() {
    int word = 0;
    while (word < words.size() && !words.get(word).mayBeInexactlyIn(index)) {
      word++;
    }
    if (word == words.size()) {
      return false;
    }
    if (!MatchCache.serves(live.segment())) {
      return mayHaveInexact() && mayHaveAll();
    }
    Level level = levels().known(0);
    if (level.isOpen() && !level.isRecalled() && !(mayHaveInexact() && mayHaveAll())) {
      levels().close(level);
    }
    return true;
  }

  private int leastGrade(Level level) {
    if (level.isComplete()) {
      return level.leastGrade();
    }
    return level.number > 0 || level.isRecalled() ? level.bestGrade : leastGradeWithAll();
  }

  private boolean mayLackAllTelling(int missing) {
    int telling = 0;
    for (int word = 0; word < words.size(); word++) {
      telling += words.get(word).isTelling ? 1 : 0;
    }
    return missing > 0 && telling <= missing;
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
    if (plan.plainLead() instanceof Level level) {
      int next = level.readGraded(from, plan.end(), want, worst, batch);
      batch.keepScored((docs, count) -> DocFilter.keepAll(plan.filters(), docs, count));
      return next;
    }
    int next = matches.read(from, plan.end(), want, batch);
    batch.count =
        levels().known(missing).keepGraded(batch.docs, batch.aside().scores, batch.count, worst);
    return next;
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

  /** False if some word's lists have been put off, which a doc may never need. */
  boolean areGauged(boolean loosely) {
    for (int word = 0; word < words.size(); word++) {
      if (!(loosely ? loose(word) : exact(word)).isGauged()) {
        return false;
      }
    }
    return true;
  }

  int wordCount() {
    return words.size();
  }

  int letters(int word) {
    return words.get(word).letters();
  }

  /** That of a listing that has just the words at some places, in its headline. */
  int gradeWith(int[] places) {
    int letters = allLetters;
    for (int word : places) {
      letters -= letters(word);
    }
    return (words.size() - places.length) * MISSING_WORD + letters;
  }

  /** The places of the words that the segment may have, rarest first. */
  int[] presentPlaces() {
    presentPlaces = presentPlaces == null ? inOrderOfSize(this::loose) : presentPlaces;
    return presentPlaces;
  }

  /** The same for those that it may have exactly. */
  int[] exactPlaces() {
    exactPlaces = exactPlaces == null ? inOrderOfSize(this::exact) : exactPlaces;
    return exactPlaces;
  }

  private Levels levels() {
    if (levels == null) {
      levels = new Levels(this, survey, batch, context);
    }
    return levels;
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

  /** The places of the words that have any holders, rarest first. */
  private int[] inOrderOfSize(IntFunction<UnionPostings> holders) {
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

  private int leastGradeWithAll() {
    int grade = TYPO;
    for (int word : presentPlaces()) {
      grade += loose(word).mayHaveHeadline() ? 0 : OUTSIDE_HEADLINE;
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
