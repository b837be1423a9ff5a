package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.Demand;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.request.Leniency;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.text.Synonyms;

/**
 * All the matches of a query, in disjoint parts: the <i>exact</i> ones, which have every word
 * without a typo, and the <i>near</i> ones. Those are not looked for until they are asked for, and
 * a search that the exact ones settle never asks.
 *
 * <p>How many words a match may lack is decided by the words alone, among all the listings. Were it
 * decided among those that pass the filters, a further filter could bring in new matches.
 */
public final class MatchTiers {
  /** With {@code match: most}, words are given up until this many listings have the rest. */
  static final int ENOUGH = 10;

  /** Matches that all lack so many words, and of which none has a lesser grade than this. */
  public record Near(Matches matches, SegmentTerms wording, int missing, int leastGrade) {}

  private final IndexView view;
  private final Query query;
  private final DocBatch batch;
  private final Runnable checkpoint;
  private final int wordCount;

  /** One for each segment; none if the query's words are just looked up. */
  private final List<SegmentTerms> wordings;

  private final List<Matches> exact;
  private @Nullable List<Near> near;
  private boolean fellBack;

  /** How many words a match may lack. It is known once {@link #near} is, if there is no filter. */
  private int givenUp;

  /** The matches of the same words with no filter, once they have been needed. */
  private @Nullable MatchTiers unfiltered;

  public static MatchTiers of(IndexView view, Query query, DocBatch batch, Runnable checkpoint) {
    Leniency leniency = query.leniency();
    Synonyms synonyms = leniency.synonyms() ? view.synonyms() : Synonyms.NONE;
    boolean literal =
        query.words().isEmpty()
            || !(leniency.prefix() || leniency.admitsNear() || query.mayUse(synonyms));
    if (literal) {
      return new MatchTiers(view, query, 0, List.of(), batch, checkpoint);
    }
    List<QueryTerm> words = QueryTerm.allOf(view, query.text(), leniency, synonyms, checkpoint);
    List<SegmentTerms> wordings = new ArrayList<>(view.segments().size());
    for (LiveSegment live : view.segments()) {
      wordings.add(new SegmentTerms(live, wordings.size(), words, batch, checkpoint));
    }
    return new MatchTiers(view, query, words.size(), wordings, batch, checkpoint);
  }

  private MatchTiers(
      IndexView view,
      Query query,
      int wordCount,
      List<SegmentTerms> wordings,
      DocBatch batch,
      Runnable checkpoint) {
    this.view = view;
    this.query = query;
    this.wordCount = wordCount;
    this.wordings = wordings;
    this.batch = batch;
    this.checkpoint = checkpoint;
    exact = new ArrayList<>(view.segments().size());
    if (wordings.isEmpty()) {
      for (Plan plan : Planner.plans(view, query, batch, checkpoint)) {
        exact.add(new Matches(plan, checkpoint));
      }
    }
    for (SegmentTerms wording : wordings) {
      checkpoint.run();
      Demand demand = wording.allExactly();
      Matches matches = demand == null ? null : matches(wording, demand);
      if (matches != null) {
        exact.add(matches);
      }
    }
  }

  /** The matches of the same words under other filters. */
  public MatchTiers under(Query other) {
    MatchTiers under = new MatchTiers(view, other, wordCount, wordings, batch, checkpoint);
    under.unfiltered = unfiltered;
    return under;
  }

  /** Whether the matches are just those of {@link Planner#plans}. */
  public boolean isLiteral() {
    return wordings.isEmpty();
  }

  public List<Matches> exact() {
    exact.removeIf(Matches::isKnownEmpty);
    return exact;
  }

  /** Those that lack fewer words come first. */
  public List<Near> near() {
    if (near == null) {
      near = wordings.isEmpty() ? List.of() : findNear();
    }
    return near;
  }

  public List<Matches> all() {
    if (near().isEmpty()) {
      return exact();
    }
    List<Matches> all = new ArrayList<>(exact());
    all.addAll(matchesOf(near()));
    return all;
  }

  /** The number of matches, or any number past the budget if there are more than that. */
  public long count(long budget) {
    long count = count(exact, budget);
    if (count > budget || near().isEmpty()) {
      return count;
    }
    List<Matches> parts = matchesOf(near());
    sweep(parts, budget - count);
    return count + count(parts, budget - count);
  }

  /** Whether some match lacks a word. */
  public boolean fellBack() {
    return count(exact, ENOUGH - 1) < ENOUGH && !near().isEmpty() && fellBack;
  }

  private List<Near> findNear() {
    List<Near> found = query.leniency().typos() ? lacking(0) : new ArrayList<>();
    if (query.leniency().most()) {
      long count = count(exact, ENOUGH - 1) + count(matchesOf(found), ENOUGH - 1);
      for (int missing = 1; missing < wordCount && count < ENOUGH && mayLack(missing); missing++) {
        givenUp = missing;
        List<Near> level = lacking(missing);
        long more = count(matchesOf(level), ENOUGH - 1);
        level.removeIf(part -> part.matches().isKnownEmpty());
        found.addAll(level);
        fellBack |= more > 0;
        count += more;
      }
    }
    return found;
  }

  /**
   * Whether the words alone would be given up this far, given that too few of this query's matches
   * lack fewer. A search that has enough under its filters has enough without, so it never asks.
   */
  private boolean mayLack(int missing) {
    if (!query.isFiltered()) {
      return true;
    }
    if (unfiltered == null) {
      unfiltered = under(query.unfiltered());
    }
    return unfiltered.count(unfiltered.exact, ENOUGH - 1) < ENOUGH
        && !unfiltered.near().isEmpty()
        && missing <= unfiltered.givenUp;
  }

  private List<Near> lacking(int missing) {
    List<Near> level = new ArrayList<>();
    for (SegmentTerms wording : wordings) {
      checkpoint.run();
      wording.near(
          missing,
          (demand, leastGrade) -> {
            Matches matches = matches(wording, demand);
            if (matches != null) {
              level.add(new Near(matches, wording, missing, leastGrade));
            }
          });
    }
    return level;
  }

  private @Nullable Matches matches(SegmentTerms wording, Demand demand) {
    Plan plan = Planner.plan(view, wording.live, query, demand, batch);
    return plan == null ? null : new Matches(plan, checkpoint);
  }

  /** The parts share one budget, so those after the one that exhausts it are not read. */
  private long count(List<Matches> parts, long budget) {
    long count = 0;
    for (Matches part : parts) {
      count += part.knownCount();
    }
    for (int i = 0; i < parts.size() && count <= budget; i++) {
      count -= parts.get(i).knownCount();
      count += parts.get(i).count(budget - count, batch);
    }
    return count;
  }

  /** Reads all the parts together, so that the small ones' cache misses overlap. */
  private void sweep(List<Matches> parts, long budget) {
    int[] ends = new int[parts.size()];
    Arrays.setAll(ends, i -> parts.get(i).plan.end());
    int enough = (int) Math.min(budget, Matches.MAX_SWEPT - 1) + 1;
    batch.sweep().advance(parts, ends, enough, enough);
  }

  private static List<Matches> matchesOf(List<Near> parts) {
    return parts.stream().map(Near::matches).toList();
  }
}
