package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.Grade.MISSING_WORD;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.WordClause;
import tessera.index.segment.LiveSegment;

/**
 * The sought words in one segment: who has each, and how near a listing comes to having them all.
 * Each word is looked up when first needed.
 */
final class SegmentTerms {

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
  private @Nullable UnionPostings anyTelling;
  private @Nullable List<UnionPostings> whole;
  private @Nullable SegmentMatcher matcher;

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

  /**
   * Ready for the matches down to the worst grade of a level. Null if the terms alone show that
   * there are none. It may overwrite the batch.
   */
  @Nullable SegmentMatcher matcher(int worst) {
    int missing = Grade.wordsMissing(worst);
    if (countOfAbsent(worst > Grade.EXACT, missing) > missing
        || (survey.leastGrade > Grade.EXACT && !mayHaveInexact())) {
      return null;
    }
    if (matcher == null) {
      matcher = new SegmentMatcher(this, survey, batch, context);
    }
    matcher.prepare(worst);
    return matcher;
  }

  /**
   * The words' own lists, if a plan of those finds the exact matches sooner than grading does, and
   * otherwise none. One list needs no sieve, and bitmaps are read with the filters.
   */
  List<WordClause> plainWords() {
    if (words.size() == 1) {
      return survey.isKeystroke ? List.of() : List.of(exact(0));
    }
    List<WordClause> all = new ArrayList<>(0);
    for (int word = 0; word < words.size(); word++) {
      Postings list = exact(word).asWord();
      if (list == null || !list.isDense()) {
        return List.of();
      }
      all.add(exact(word));
    }
    return all;
  }

  /**
   * False if the lists show that none is of a level or a better one. It takes that level's worst.
   */
  boolean mayHaveEnough(int worst) {
    if (worst > Grade.EXACT) {
      return presentPlaces().length >= words.size() - Grade.wordsMissing(worst);
    }
    for (int word = 0; word < words.size(); word++) {
      if (exact(word).isEmpty()) {
        return false;
      }
    }
    // One word usually has matches, and the page then needs few of the small segments.
    if (words.size() == 1) {
      return true;
    }
    // Finding the lists of the word that would be read first often saves making a plan.
    UnionPostings lead = exact(exactPlaces()[0]);
    lead.gauge();
    return !lead.isEmpty();
  }

  /** False if none is of {@link Grade#IN_HEADLINE}, or of {@link Grade#WHOLE} if that is given. */
  boolean mayHaveAllInHeadline(int grade) {
    if (grade == Grade.WHOLE && !wholeWords().stream().allMatch(UnionPostings::mayHaveHeadline)) {
      return false;
    }
    for (int word = 0; word < words.size(); word++) {
      if (!exact(word).mayHaveHeadline()) {
        return false;
      }
    }
    return true;
  }

  int sizeOfRarest() {
    return exactPlaces().length == 0 ? 0 : exact(exactPlaces()[0]).size();
  }

  boolean hasWholeWords() {
    return !survey.wholeWords.isEmpty();
  }

  List<UnionPostings> wholeWords() {
    if (whole == null) {
      whole = new ArrayList<>(survey.wholeWords.size());
      for (WordForms word : survey.wholeWords) {
        whole.add(word.holdersIn(index, batch));
      }
    }
    return whole;
  }

  /** Whether one listing has a word. */
  boolean has(int doc, int word, boolean loosely) {
    UnionPostings holders = loosely ? loose(word) : exact(word);
    batch.docs[0] = doc;
    return !holders.isEmpty() && holders.keep(batch.docs, 1) == 1;
  }

  /** Keeps those of any docs that have every word. */
  int keepWithAll(int[] docs, int count, boolean loosely) {
    int[] places = loosely ? presentPlaces() : exactPlaces();
    int kept = places.length < words.size() ? 0 : count;
    for (int i = 0; i < places.length && kept > 0; i++) {
      kept = (loosely ? loose(places[i]) : exact(places[i])).keep(docs, kept);
    }
    return kept;
  }

  /** Keeps those of some ascending docs whose headline has every word, perhaps with typos. */
  int keepLooselyInHeadline(int[] docs, int count) {
    int kept = count;
    for (int word = 0; word < words.size() && kept > 0; word++) {
      kept = loose(word).keepHeadline(docs, kept);
    }
    return kept;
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

  /** False if no word has a typo or a guess here, by their terms alone. */
  boolean mayHaveInexact() {
    for (int word = 0; word < words.size(); word++) {
      if (words.get(word).mayBeInexactlyIn(index)) {
        return true;
      }
    }
    return false;
  }

  /** False if the lists show that whoever has every word has them all exactly. */
  boolean mayHaveNearWithAll() {
    return hasInexactHolder() && mayHaveAll();
  }

  /** Whether one of a grade may have only words that link others. */
  boolean mayLackAllTelling(int worst) {
    int missing = Grade.wordsMissing(worst);
    int telling = 0;
    for (int word = 0; word < words.size(); word++) {
      telling += words.get(word).isTelling ? 1 : 0;
    }
    return missing > 0 && telling <= missing;
  }

  /** Those that have a word that does more. */
  UnionPostings anyTelling() {
    if (anyTelling == null) {
      UnionPostings all = emptyUnion();
      for (int word = 0; word < words.size(); word++) {
        if (words.get(word).isTelling) {
          all.addAll(loose(word));
        }
      }
      anyTelling = all;
    }
    return anyTelling;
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

  /** Most guesses have no holder, and the words themselves need then not be looked up. */
  private boolean hasInexactHolder() {
    for (int word = 0; word < words.size(); word++) {
      if (inexact(word).mayHaveMember(batch)) {
        return true;
      }
    }
    return false;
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
