package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Hit;
import tessera.index.search.plan.ListingMatcher;
import tessera.index.search.request.PinnedIds;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/** The pinned listings that pass the filters, in the order asked, and then all the other hits. */
final class PinnedSequence implements HitSequence {
  private record Listing(Segment segment, int doc) {}

  private final HitSequence inner;
  private final List<SortedHit> pinned = new ArrayList<>();
  private final Set<Listing> listings = new HashSet<>();

  /**
   * @param innerKeyCount how many keys the inner sequence's entries have
   */
  PinnedSequence(
      HitSequence inner, int innerKeyCount, PinnedIds pins, IndexView view, Collectors collectors) {
    this.inner = inner;
    IdFinder finder = new IdFinder(view.segments(), pins.ids());
    ListingMatcher passes =
        new ListingMatcher(view, pins.filters(), collectors.batch, collectors.context);
    List<SortKey> unused = Collections.nCopies(innerKeyCount, SortKey.LAST);
    for (int i = 0; i < pins.ids().size(); i++) {
      LiveSegment live =
          finder.segment(i) == IdFinder.NOWHERE ? null : view.segments().get(finder.segment(i));
      if (live != null && passes.includes(live, finder.doc(i))) {
        pinned.add(
            SortedHit.of(new SortKey(i, false), unused, new Hit(0, false, live, finder.doc(i))));
        listings.add(new Listing(live.segment(), finder.doc(i)));
      }
    }
  }

  @Override
  public List<SortedHit> first(int count, MatchSet matches, @Nullable SearchAfter after) {
    List<SortedHit> page = new ArrayList<>(SortedHit.after(after, pinned));
    if (page.size() < count) {
      // Each pinned listing may be among these too.
      int wanted = count - page.size() + pinned.size();
      for (SortedHit entry : inner.first(wanted, matches, SearchAfter.among(SortKey.LAST, after))) {
        if (!listings.contains(new Listing(entry.hit().segment(), entry.hit().doc()))) {
          page.add(entry.under(SortKey.LAST));
        }
      }
    }
    return SortedHit.upTo(count, page);
  }
}
