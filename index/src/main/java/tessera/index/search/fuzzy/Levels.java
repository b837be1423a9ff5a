package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.plan.Quorum;
import tessera.index.search.plan.Sieve;
import tessera.index.search.plan.UnionPostings;

/**
 * Finds the docs of each {@link Level} of one segment, whatever the filters. A {@link Sieve} lists
 * candidates, the {@link Grader} grades them, and every level that has come as far takes its own.
 * So the lists are read once for the exact matches, their tiers and the near ones. See
 * journal/page-executor.md.
 */
final class Levels {
  /** A pass has a cost of its own, so it goes on for at least so many members read. */
  private static final int MIN_COST_OF_PASS = 1_500;

  private static final Level[] NONE = {};

  final LevelSurvey survey;
  final Grader grader;

  private final SegmentTerms terms;
  private final SearchContext context;
  private final DocBatch batch;
  private final int segmentSize;

  /** Whether later searches are to have what is found. */
  final boolean isKept;

  /** Null unless a plan reads it. */
  private @Nullable Level exact;

  /** By the number of words missing, once it is decided which typos count. */
  private Level[] near = NONE;

  private boolean hasSurveyed;

  // Whether this search has found more than it had recalled.
  private boolean hasExactNews;
  private boolean hasNearNews;

  /** Those made so far, which have learnt from what they have read. */
  private final List<Demand> demands = new ArrayList<>(2);

  /**
   * @param withExact whether the sieve lets the exact matches through
   */
  private record Demand(int worst, boolean withExact, Sieve sieve) {}

  Levels(SegmentTerms terms, LevelSurvey survey, DocBatch batch, SearchContext context) {
    this.terms = terms;
    this.survey = survey;
    this.context = context;
    grader = new Grader(terms, batch.aside());
    this.batch = batch;
    segmentSize = terms.live.segment().size();
    isKept = MatchCache.serves(terms.live.segment());
  }

  Level exact() {
    if (exact == null) {
      exact = new Level(this, Level.EXACT, segmentSize);
      int[] entry = isKept ? recall(survey.exactShelf()) : null;
      if (entry != null) {
        var _ = exact.readFrom(entry, 0);
      }
    }
    return exact;
  }

  /** As far as it is known, once it is decided which typos count. */
  Level known(int missing) {
    if (near.length == 0) {
      near = new Level[terms.wordCount()];
      for (int number = 0; number < near.length; number++) {
        near[number] = new Level(this, number, segmentSize);
      }
      int[] entry = isKept ? recall(survey.nearShelf()) : null;
      for (int number = 0, at = 0; entry != null && number < near.length; number++) {
        at = near[number].readFrom(entry, at);
      }
    }
    return near[missing];
  }

  /** The same, after a first look at it. It may overwrite the batch. */
  Level near(int missing) {
    Level level = known(missing);
    if (level.isRecalled()) {
      return level;
    }
    if (missing > 0 && !hasSurveyed) {
      hasSurveyed = true;
      readLikelyLevels(Math.max(missing, near.length - terms.presentPlaces().length), batch);
    }
    if (level.isOpen() && missing < near.length - terms.presentPlaces().length) {
      close(level);
    } else if (level.isOpen() && terms.areGauged(true) && costOf(level) < MIN_COST_OF_PASS) {
      // Most such levels are empty, and then need no plan.
      extend(level, segmentSize, DocBatch.CAPACITY, batch);
    }
    return level;
  }

  /** Hears that a level has no more docs. */
  void close(Level level) {
    level.close();
    remember(level.number >= 0, level.number < 0);
  }

  /** Moves a level's frontier on, about as far as a doc or by so many members. */
  void extend(Level level, int to, int want, DocBatch batch) {
    Level behind = level;
    if (level.number == Level.EXACT && near.length > 0 && near[0].isOpen()) {
      behind = near[0].frontier() <= level.frontier() ? near[0] : level;
    }
    Demand demand = demand(behind.worstGrade, isExactToBeRead(behind));
    long leastDocs = (long) MIN_COST_OF_PASS * segmentSize / (demand.sieve.cost() + 1);
    int start = level.frontier();
    int end = (int) Math.min(segmentSize, Math.max(to, start + leastDocs));
    int wanted = Math.clamp(want, DocBatch.CAPACITY / 16, DocBatch.CAPACITY);
    for (int from = behind.frontier(); level.frontier() == start; ) {
      from = pass(demand, from, end, wanted, batch);
    }
    remember(behind.number != Level.EXACT, demand.withExact);
  }

  /**
   * As {@link Level#readGraded}, but it remembers nothing, and may give docs of better levels too.
   */
  int readBeyond(Level level, int from, int to, int want, int worst, DocBatch batch) {
    // Once a page is full, few docs pass however many are read.
    int wanted = worst < level.worstGrade ? Math.max(want, DocBatch.CAPACITY / 8) : want;
    return read(demand(worst, level.number == Level.EXACT), from, to, wanted, batch);
  }

  /** The words by which a {@link Quorum} can list a level, or none if it cannot. */
  List<UnionPostings> unionsOfQuorum(Level level) {
    List<UnionPostings> words = new ArrayList<>(terms.wordCount());
    for (int word = 0; word < terms.wordCount() && level.number != 0; word++) {
      words.add(level.number < 0 ? terms.exact(word) : terms.loose(word));
    }
    return Quorum.suits(words, Math.max(0, level.number)) ? words : List.of();
  }

  /** See {@link Sieve#cost}. */
  long costOf(Level level) {
    return demand(level.worstGrade, isExactToBeRead(level)).sieve.cost();
  }

  int sizeByChance(Level level) {
    return demand(level.worstGrade, isExactToBeRead(level)).sieve.likelySize();
  }

  boolean areGauged() {
    return terms.areGauged(false);
  }

  boolean mayHaveHeadline() {
    for (int word = 0; word < terms.wordCount(); word++) {
      if (!terms.exact(word).mayHaveHeadline()) {
        return false;
      }
    }
    return true;
  }

  private boolean isExactToBeRead(Level level) {
    return level.number != 0
        || (exact != null && exact.isOpen() && exact.frontier() >= level.frontier());
  }

  /**
   * One pass for every level that is small and likely to be needed, and the first of the others.
   */
  private void readLikelyLevels(int fewest, DocBatch batch) {
    int from = fewest < near.length ? near[fewest].frontier() : segmentSize;
    int start = from;
    for (int most = near.length - 1; most >= fewest && from < segmentSize; ) {
      Level level = near[most];
      if (level.frontier() < from
          || !level.isOpen()
          || !survey.isWorthReading(most, level.knownCount(), segmentSize)) {
        most--;
        continue;
      }
      int end = (int) Math.min(segmentSize, from + survey.docsToRead(most, segmentSize));
      from = pass(demand(level.worstGrade, true), from, end, DocBatch.CAPACITY, batch);
    }
    remember(from > start, false);
  }

  private int pass(Demand demand, int from, int to, int want, DocBatch batch) {
    int next = read(demand, from, to, want, batch);
    if (exact != null && demand.withExact) {
      offer(exact, from, next, batch);
    }
    for (int i = 0; i < near.length && near[i].worstGrade <= demand.worst; i++) {
      offer(near[i], from, next, batch);
    }
    return next;
  }

  private static void offer(Level level, int from, int next, DocBatch batch) {
    if (level.isOpen() && from <= level.frontier() && level.frontier() < next) {
      level.take(batch, next);
    }
  }

  private int read(Demand demand, int from, int to, int want, DocBatch batch) {
    context.check();
    int next = demand.sieve.read(from, to, want, batch);
    context.profile().add(SearchProfile.Count.GRADED, batch.count);
    batch.count =
        grader.keep(batch.docs, batch.aside().scores, batch.count, demand.worst, demand.sieve);
    return next;
  }

  private Demand demand(int worst, boolean withExact) {
    for (int i = demands.size() - 1; i >= 0; i--) {
      if (demands.get(i).worst == worst && demands.get(i).withExact == withExact) {
        return demands.get(i);
      }
    }
    demands.add(new Demand(worst, withExact, sieveFor(worst, withExact)));
    return demands.getLast();
  }

  private Sieve sieveFor(int worst, boolean withExact) {
    int missing = Grade.wordsMissing(worst);
    if (worst > Grade.EXACT && worst < Grade.worstLacking(missing)) {
      return Shortlist.of(terms, worst);
    }
    List<UnionPostings> words = new ArrayList<>(terms.wordCount() + 1);
    for (int word : worst > Grade.EXACT ? terms.presentPlaces() : terms.exactPlaces()) {
      words.add(worst > Grade.EXACT ? terms.loose(word) : terms.exact(word));
    }
    int enough = terms.wordCount() - missing;
    if (missing == 0 && !withExact) {
      // It has some word in a way that counts as a typo, which may be rarer than any word.
      if (terms.wordCount() == 1) {
        words.clear();
      } else {
        enough++;
      }
      words.add(terms.anyInexact());
    }
    return new Sieve(words, enough, worst == Grade.IN_HEADLINE, List.of(), segmentSize);
  }

  private int @Nullable [] recall(MatchCache.@Nullable Shelf shelf) {
    int[] entry = shelf == null ? null : shelf.get(terms.live.segment());
    context.profile().add(SearchProfile.Count.RECALLED, entry == null ? 0 : 1);
    return entry;
  }

  /** Has what is known of some levels kept, once the search has ended. */
  void remember(boolean ofNear, boolean ofExact) {
    if (isKept && (ofNear || ofExact) && !hasNearNews && !hasExactNews) {
      batch.keepLater(this::keep);
    }
    hasNearNews |= ofNear;
    hasExactNews |= ofExact;
  }

  private void keep() {
    if (hasNearNews) {
      keep(survey.nearShelf(), near);
    }
    if (hasExactNews && exact != null) {
      keep(survey.exactShelf(), exact);
    }
  }

  private void keep(MatchCache.@Nullable Shelf shelf, Level... levels) {
    IntsRefBuilder entry = batch.aside().emptyPool();
    boolean isWritten = shelf != null;
    for (Level level : levels) {
      isWritten = isWritten && level.writeTo(entry);
    }
    if (shelf != null && isWritten) {
      shelf.put(terms.live.segment(), entry.ints(), entry.length());
    }
  }
}
