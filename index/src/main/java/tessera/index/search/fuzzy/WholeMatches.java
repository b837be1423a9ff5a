package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Requirement;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.WordClause;
import tessera.index.segment.IndexView;

/**
 * The exact matches that come first in {@code best_match}: their headline has every word, and the
 * query's {@linkplain tessera.index.text.ParsedQuery#wholeWords whole words} too.
 */
public final class WholeMatches {
  /** Their key in a hit or a cursor. Other exact matches have 0. */
  public static final long KEY = -1;

  /** The exact matches of one segment, and those of them that are whole. */
  private record Split(Matches exact, @Nullable Matches whole, List<DocFilter> hasWholeWords) {}

  private final List<Split> splits = new ArrayList<>();
  private final DocBatch batch;

  /**
   * @param narrowed plans the exact matches of the segment at an index that meet a further demand
   */
  WholeMatches(
      IndexView view,
      List<WordForms> words,
      List<Matches> exact,
      BiFunction<Integer, Requirement, @Nullable Matches> narrowed,
      DocBatch batch) {
    this.batch = batch;
    for (Matches part : exact) {
      int index = 0;
      while (!view.segments().get(index).segment().equals(part.plan.live().segment())) {
        index++;
      }
      List<WordClause> holders = new ArrayList<>(words.size());
      List<DocFilter> tests = new ArrayList<>(words.size());
      for (WordForms word : words) {
        UnionPostings union = word.holdersIn(index, batch);
        if (!union.isEmpty() && union.mayHaveHeadline()) {
          holders.add(union);
          tests.add(union::keepHeadline);
        }
      }
      Matches candidates = null;
      if (holders.size() == words.size()) {
        // Matches that are all known are just sifted. Of many, a rare whole word should lead.
        candidates =
            part.isComplete() ? part : narrowed.apply(index, new Requirement(holders, List.of()));
      }
      splits.add(
          new Split(part, candidates == null ? null : candidates.inHeadline(0, tests), tests));
    }
  }

  public List<Matches> parts() {
    List<Matches> parts = new ArrayList<>(splits.size());
    for (Split split : splits) {
      if (split.whole != null) {
        parts.add(split.whole);
      }
    }
    return parts;
  }

  /** All the other exact matches. */
  public List<Matches> others() {
    List<Matches> others = new ArrayList<>(splits.size());
    for (Split split : splits) {
      boolean hasNone = split.whole == null || split.whole.isKnownEmpty();
      others.add(hasNone ? split.exact : split.exact.exceptInHeadline(split.hasWholeWords, batch));
    }
    return others;
  }
}
