package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.postings.PostingList;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.LiveSegment;

/**
 * The sought words in one segment: who has each, and how near a listing comes to having them all.
 * Each word is looked up when first needed.
 *
 * <p>A listing's <i>grade</i> puts near matches in order, least first: by words missing, then by
 * whether a word needs a typo, then by words outside the headline, then by letters missing. Long
 * words tend to be rare ones, and their length depends on no other listing.
 */
public final class SegmentTerms {

  /**
   * The words that the segment may have, rarest first: their places in the query, and who has them.
   */
  private record Present(List<Integer> numbers, List<UnionPostings> holders) {}

  // Rough costs, in members read.
  private static final int COST_PER_PLAN = 4_000;
  private static final int COST_PER_PROBE = 8;

  private static final int WORDS_PER_YIELD_POINT = 16;

  /** Seeing whether so few have all the parts of a guess costs less than finding other words. */
  private static final int FEW_HOLDERS = 32;

  // A grade's parts. Each is more than all that a query can add up to in the parts before it.
  static final int OUTSIDE_HEADLINE = 1 << 13;
  static final int TYPO = 1 << 20;
  static final int MISSING_WORD = 1 << 21;

  // A score counts letters, words in the headline and exact words.
  private static final int HEADLINE_SHIFT = 16;
  private static final int EXACT_SHIFT = 24;

  final LiveSegment live;

  /** The segment's place in the view. */
  private final int index;

  private final List<QueryTerm> words;
  private final DocBatch batch;
  private final SearchContext context;
  private final @Nullable UnionPostings[] exact;
  private final @Nullable UnionPostings[] loose;
  private final @Nullable UnionPostings[] guessed;
  private final int allLetters;
  private @Nullable Present present;
  private boolean isGauged;
  private @Nullable WordCounts counts;

  /** About what the plans for listings that lack words have cost so far, in members read. */
  private long spent;

  SegmentTerms(
      LiveSegment live, int index, List<QueryTerm> words, DocBatch batch, SearchContext context) {
    this.index = index;
    this.context = context;
    this.live = live;
    this.words = words;
    this.batch = batch;
    exact = new UnionPostings[words.size()];
    loose = new UnionPostings[words.size()];
    guessed = new UnionPostings[words.size()];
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

  /** Whether one listing has some word by a guess, and not exactly. */
  boolean needsGuess(int doc) {
    for (int word = 0; word < words.size(); word++) {
      UnionPostings holders = guessed(word);
      batch.docs[0] = doc;
      if (holders.keep(batch.docs, 1) == 1 && !has(doc, word, false)) {
        return true;
      }
    }
    return false;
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

  /** Whether any listing that is not deleted has a word with no typo. */
  boolean hasLiveHolder(int word) {
    return exact(word).countLive(live, 1, batch, context) > 0;
  }

  /**
   * Gives disjoint demands, each with the least grade that meets it, for the listings that lack
   * just so many words. With none lacking, those that {@link #allExactly} finds are left out.
   */
  void near(int missing, BiConsumer<Requirement, Integer> requirements) {
    if (missing > 0) {
      lacking(missing, requirements);
    } else if (hasOnlyGuesses()) {
      byFirstGuess(requirements);
    } else if (mayHaveAll() && !Arrays.equals(exact, loose) && hasLead(present().holders)) {
      Requirement exactly = allExactly();
      List<DocFilter> inexact = exactly == null ? List.of() : List.of(notAll(exactly.words()));
      requirements.accept(
          new Requirement(present().holders, inexact), TYPO | leastGrade(0, words.size()));
    }
  }

  /**
   * Leaves in the aside's scores the grades of the batch, which all lack this many words. It may
   * drop docs whose grade is past the worst that is wanted.
   */
  public void grade(int missing, long worst) {
    UnionScratch aside = batch.aside();
    int held = words.size() - missing;
    // Without a word lacking, every near match has a typo.
    long mayBeOutside = (worst - (missing > 0 ? missing * MISSING_WORD : TYPO)) / OUTSIDE_HEADLINE;
    Arrays.fill(aside.scores, 0, batch.count, 0);
    for (int word = 0; word < words.size() && batch.count > 0; word++) {
      aside.score(loose(word)::keepHeadline, batch.docs, batch.count, 1 << HEADLINE_SHIFT);
      long needed = Math.min(held + 1, held - mayBeOutside - (words.size() - 1 - word));
      batch.count = needed > 0 ? keepScoring((int) needed << HEADLINE_SHIFT) : batch.count;
    }
    for (int word = 0; missing > 0 && word < words.size() && batch.count > 0; word++) {
      boolean alike = exact(word).equals(loose(word));
      int points = words.get(word).letters() + (alike ? 1 << EXACT_SHIFT : 0);
      aside.score(loose(word), batch.docs, batch.count, points);
      if (!alike) {
        aside.score(exact(word), batch.docs, batch.count, 1 << EXACT_SHIFT);
      }
    }
    int letters = missing > 0 ? allLetters : 0;
    for (int i = 0; i < batch.count; i++) {
      int score = aside.scores[i];
      aside.scores[i] =
          missing * MISSING_WORD
              + (score >>> EXACT_SHIFT < held ? TYPO : 0)
              + (held - ((score >>> HEADLINE_SHIFT) & 0xFF)) * OUTSIDE_HEADLINE
              + (letters - (score & 0xFFFF));
    }
  }

  private boolean hasOnlyGuesses() {
    for (QueryTerm word : words) {
      if (!word.hasOnlyGuesses()) {
        return false;
      }
    }
    return true;
  }

  /**
   * One demand for each word that may be the first that a listing has only by a guess. Few listings
   * have a guess, so it leads, and the exact matches are not read again.
   */
  private void byFirstGuess(BiConsumer<Requirement, Integer> requirements) {
    for (int first = 0; first < words.size(); first++) {
      if (!words.get(first).guessed.mayBeIn(index)) {
        continue;
      }
      List<UnionPostings> all = new ArrayList<>(words.size());
      all.add(guessed(first));
      if (all.getFirst().size() <= FEW_HOLDERS
          && !all.getFirst().mayHaveMemberThatPasses(List.of(), batch)) {
        continue;
      }
      for (int word = 0; word < words.size() && !all.getLast().isEmpty(); word++) {
        if (word != first) {
          all.add(word < first ? exact(word) : loose(word));
        }
      }
      if (!all.getLast().isEmpty()) {
        DocFilter inexact = notAll(List.of(exact(first)));
        if (mayBeMet(all, inexact)) {
          requirements.accept(new Requirement(all, List.of(inexact)), TYPO);
        }
      }
    }
  }

  /** Tries the members of the smallest union if they are few, which usually saves a plan. */
  private boolean mayBeMet(List<UnionPostings> all, DocFilter filter) {
    all.sort(Comparator.comparingInt(UnionPostings::size));
    List<DocFilter> tests = new ArrayList<>(all.subList(1, all.size()));
    tests.add(filter);
    return all.getFirst().mayHaveMemberThatPasses(tests, batch);
  }

  private int keepScoring(int least) {
    int[] scores = batch.aside().scores;
    int kept = 0;
    for (int i = 0; i < batch.count; i++) {
      batch.docs[kept] = batch.docs[i];
      scores[kept] = scores[i];
      kept += scores[i] >= least ? 1 : 0;
    }
    return kept;
  }

  /**
   * Plans are quick while few words are given up, and cost more with each. Once they would have
   * cost as much, every listing's words are counted.
   */
  private void lacking(int missing, BiConsumer<Requirement, Integer> requirements) {
    List<UnionPostings> all = gauged().holders;
    int held = words.size() - missing;
    if (held > all.size()) {
      return;
    }
    if (counts == null) {
      spent += costOfPlans(all.size() - held + 1);
      if (spent > WordCounts.cost(all, live.segment().size())) {
        counts = new WordCounts(live, all, batch.aside(), context);
      }
    }
    int[] docs = counts == null ? null : counts.docsWith(held);
    if (docs == null) {
      byRarestWord(missing, requirements);
    } else if (docs.length > 0) {
      Arrays.setAll(docs, i -> PostingList.posting(docs[i], 0));
      UnionPostings counted = new UnionPostings(live.segment().size(), batch);
      counted.addPool(new IntsRef(docs, 0, docs.length));
      requirements.accept(new Requirement(List.of(counted), List.of()), missing * MISSING_WORD);
    }
  }

  /** A candidate is dropped once it lacks too many words, which is sooner with each lead. */
  private long costOfPlans(int leadCount) {
    long cost = 0;
    for (int lead = 0; lead < leadCount; lead++) {
      long candidates = present().holders.get(lead).size();
      cost += COST_PER_PLAN + candidates * (1 + COST_PER_PROBE * (leadCount - lead));
    }
    return cost;
  }

  /** One demand for each word that may be a listing's rarest, so that each is led by one word. */
  private void byRarestWord(int missing, BiConsumer<Requirement, Integer> requirements) {
    List<UnionPostings> all = present().holders;
    int held = words.size() - missing;
    for (int lead = 0; lead + held <= all.size(); lead++) {
      boolean needsAll = lead + held == all.size();
      int endOfRequired = needsAll ? all.size() : lead + 1;
      List<DocFilter> filters = new ArrayList<>(2);
      if (!needsAll) {
        filters.add(new MinimumMatch(all.subList(lead + 1, all.size()), held - 1, batch.aside()));
      }
      if (lead > 0) {
        filters.add(new MinimumMatch(all.subList(0, lead), 0, batch.aside()));
      }
      int lettersMissing = allLetters - mostLetters(lead, held);
      requirements.accept(
          new Requirement(all.subList(lead, endOfRequired), filters),
          missing * MISSING_WORD + leastGrade(lead, endOfRequired) + lettersMissing);
    }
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

  /** The present words by their true sizes, since any of them may have to lead. */
  private Present gauged() {
    if (!isGauged) {
      for (int word = 0; word < words.size(); word++) {
        loose(word).gauge();
      }
      isGauged = true;
      present = null;
    }
    return present();
  }

  private Present present() {
    if (present == null) {
      long[] bySize = new long[words.size()];
      int count = 0;
      for (int word = 0; word < words.size(); word++) {
        if (!loose(word).isEmpty()) {
          bySize[count++] = ((long) loose(word).size() << Integer.SIZE) | word;
        }
      }
      Arrays.sort(bySize, 0, count);
      present = new Present(new ArrayList<>(count), new ArrayList<>(count));
      for (int i = 0; i < count; i++) {
        present.numbers.add((int) bySize[i]);
        present.holders.add(loose((int) bySize[i]));
      }
    }
    return present;
  }

  private DocFilter notAll(List<UnionPostings> all) {
    DocFilter hasAll = (docs, count) -> DocFilter.keepAll(all, docs, count);
    return (docs, count) -> batch.keepRejected(hasAll, docs, count);
  }

  /** What having a range of the present words is sure to add to a grade. */
  private int leastGrade(int from, int to) {
    int typo = 0;
    int outside = 0;
    for (int i = from; i < to; i++) {
      int word = present().numbers.get(i);
      typo |= exact(word).isEmpty() ? TYPO : 0;
      outside += loose(word).mayHaveHeadline() ? 0 : OUTSIDE_HEADLINE;
    }
    return typo + outside;
  }

  /** In so many of the present words: one, and others that follow it. */
  private int mostLetters(int first, int count) {
    int[] letters = new int[present().numbers.size() - first];
    Arrays.setAll(letters, i -> words.get(present().numbers.get(first + i)).letters());
    Arrays.sort(letters, 1, letters.length);
    int sum = letters[0];
    for (int i = 1; i < count; i++) {
      sum += letters[letters.length - i];
    }
    return sum;
  }

  /** What the largest segment holds is the guide to the others, which may never have to look. */
  private UnionPostings measured(UnionPostings holders) {
    if (index == 0) {
      holders.gauge();
    }
    return holders;
  }

  private UnionPostings exact(int word) {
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

  private UnionPostings guessed(int word) {
    UnionPostings holders = guessed[word];
    if (holders == null) {
      holders = words.get(word).guessed.holdersIn(index, batch);
      holders.gauge();
      guessed[word] = holders;
    }
    return holders;
  }

  private UnionPostings loose(int word) {
    UnionPostings holders = loose[word];
    if (holders == null) {
      context.check();
      holders = measured(words.get(word).looselyIn(index, exact(word), batch));
      loose[word] = holders;
    }
    return holders;
  }
}
