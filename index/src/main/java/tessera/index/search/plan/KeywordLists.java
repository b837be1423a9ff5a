package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;

/**
 * The lists of those keyword conditions of one search that have few values, and of its conditions
 * on words. A condition's terms are looked up in all the segments of its {@link SegmentShortlist}
 * at once, when the first plan needs them.
 */
final class KeywordLists {
  /** Testing a doc against more lists costs more than reading its values does. */
  static final int MAX_VALUES = 8;

  private record Found(List<Term> terms, TermFinder finder) {}

  private final List<LiveSegment> segments;
  private final Function<List<Term>, TermFinder> lookUp;
  private final List<Found> found = new ArrayList<>(0);

  KeywordLists(IndexView view, List<RequiredLists> shortlist) {
    segments = view.segments();
    lookUp =
        terms ->
            TermFinder.ofEach(view, shortlist.stream().map(RequiredLists::live).toList(), terms);
  }

  /** For a search that plans one segment at a time. */
  KeywordLists(LiveSegment live) {
    segments = List.of(live);
    lookUp = terms -> TermFinder.ofEach(segments, terms);
  }

  /** Those of the values that one of the segments has. */
  List<Postings> of(Condition.Keywords condition, LiveSegment live) {
    return of(condition.terms(), 0, condition.valueCount(), live);
  }

  /** The same for so many of a condition's terms, from an index on. */
  List<Postings> of(List<Term> terms, int first, int count, LiveSegment live) {
    return finderOf(terms).lists(indexOf(live), first, count);
  }

  @SuppressWarnings("ReferenceEquality") // It is one of the same query's.
  private TermFinder finderOf(List<Term> terms) {
    for (Found known : found) {
      if (known.terms == terms) {
        return known.finder;
      }
    }
    found.add(new Found(terms, lookUp.apply(terms)));
    return found.getLast().finder;
  }

  @SuppressWarnings("ReferenceEquality") // It is one of the same view's.
  private int indexOf(LiveSegment live) {
    int index = 0;
    while (segments.get(index) != live) {
      index++;
    }
    return index;
  }
}
