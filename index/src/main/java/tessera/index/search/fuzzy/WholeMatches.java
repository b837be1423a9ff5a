package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.plan.Demand;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;

/**
 * The exact matches that come first in {@code best_match}: their headline has every word, and the
 * query's {@linkplain tessera.index.text.ParsedQuery#wholeWords whole words} too.
 */
public final class WholeMatches {
  /** Their key in a hit or a cursor. Other exact matches have 0. */
  public static final long KEY = -1;

  private final IdentityHashMap<LiveSegment, Matches> bySegment = new IdentityHashMap<>();
  private final List<Matches> parts = new ArrayList<>();
  private final DocBatch batch;

  WholeMatches(
      IndexView view,
      List<String> words,
      List<SegmentTerms> segments,
      BiFunction<SegmentTerms, Demand, @Nullable Matches> planner,
      DocBatch batch) {
    this.batch = batch;
    List<Term> terms = words.stream().map(word -> Term.word(new BytesRef(word))).toList();
    TermFinder finder = TermFinder.ofEach(view, terms);
    for (int index = 0; index < segments.size(); index++) {
      SegmentTerms segment = segments.get(index);
      List<UnionPostings> required = new ArrayList<>();
      for (int term = 0; term < terms.size(); term++) {
        Postings list = finder.postings(index, term);
        if (list != null && list.hasHeadline()) {
          required.add(new UnionPostings(segment.live.segment().size(), batch));
          required.getLast().add(list);
        }
      }
      Demand exactly = required.size() == terms.size() ? segment.allExactly() : null;
      if (exactly != null) {
        required.addAll(exactly.words());
        add(planner.apply(segment, new Demand(required, List.of())));
      }
    }
  }

  public List<Matches> parts() {
    return parts;
  }

  /** All the other exact matches. */
  public List<Matches> removedFrom(List<Matches> exact) {
    List<Matches> rest = new ArrayList<>(exact.size());
    for (Matches part : exact) {
      Matches whole = bySegment.get(part.plan.live());
      rest.add(
          whole == null || whole.isKnownEmpty() ? part : part.withoutHeadlinesOf(whole, batch));
    }
    return rest;
  }

  private void add(@Nullable Matches anywhere) {
    Matches inHeadline = anywhere == null ? null : anywhere.inHeadline(0);
    if (inHeadline != null) {
      parts.add(inHeadline);
      bySegment.put(inHeadline.plan.live(), inHeadline);
    }
  }
}
