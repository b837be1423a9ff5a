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
 * The lists of those keyword conditions of one search that have few values. A condition's values
 * are looked up in all the segments of its {@link SegmentShortlist} at once, when the first plan
 * needs them.
 */
public final class KeywordLists {
  /** Testing a doc against more lists costs more than reading its values does. */
  static final int MAX_VALUES = 8;

  private record Found(Condition.Keywords condition, TermFinder finder) {}

  private final List<LiveSegment> segments;
  private final Function<List<Term>, TermFinder> lookUp;
  private final List<Found> found = new ArrayList<>(0);

  KeywordLists(IndexView view, List<RequiredLists> shortlist) {
    segments = view.segments();
    lookUp =
        terms ->
            TermFinder.ofEach(view, shortlist.stream().map(RequiredLists::live).toList(), terms);
  }

  /** For a search that may plan any of the segments, and more than once. */
  public KeywordLists(IndexView view) {
    segments = view.segments();
    lookUp = terms -> TermFinder.ofEach(view, terms);
  }

  /** For a read of just one segment. */
  KeywordLists(LiveSegment live) {
    segments = List.of(live);
    lookUp = terms -> TermFinder.ofEach(segments, terms);
  }

  /** Those of the values that one of the segments has. */
  List<Postings> of(Condition.Keywords condition, LiveSegment live) {
    TermFinder finder = finderOf(condition);
    int segment = indexOf(live);
    List<Postings> lists = new ArrayList<>(condition.valueCount());
    for (int term = 0; term < condition.valueCount(); term++) {
      Postings list = finder.postings(segment, term);
      if (list != null) {
        lists.add(list);
      }
    }
    return lists;
  }

  @SuppressWarnings("ReferenceEquality") // It is one of the same query's.
  private TermFinder finderOf(Condition.Keywords condition) {
    for (Found known : found) {
      if (known.condition == condition) {
        return known.finder;
      }
    }
    found.add(new Found(condition, lookUp.apply(condition.terms())));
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
