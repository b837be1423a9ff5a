package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/** The pinned listings that pass the filters, in the order asked, and then all the other hits. */
final class PinnedSequence<H extends Ranked> implements HitSequence<H> {
  private final HitSequence<H> inner;
  private final int innerKeyCount;
  private final HitSource<H> source;
  private final Set<BytesRef> ids = new HashSet<>();
  private @Nullable List<SortedHit<H>> pinned;

  /**
   * @param innerKeyCount how many keys the inner sequence's entries have
   */
  PinnedSequence(HitSequence<H> inner, int innerKeyCount, HitSource<H> source) {
    this.inner = inner;
    this.innerKeyCount = innerKeyCount;
    this.source = source;
  }

  @Override
  public List<SortedHit<H>> first(int count, SkippedValues skipped, @Nullable SearchAfter after) {
    pinned = pinned == null ? findPinned() : pinned;
    List<SortedHit<H>> page = new ArrayList<>(SortedHit.after(after, pinned));
    if (page.size() < count) {
      // Each pinned listing may be among these too.
      int wanted = count - page.size() + pinned.size();
      for (SortedHit<H> entry :
          inner.first(wanted, skipped, SearchAfter.among(SortKey.LAST, after))) {
        if (!ids.contains(entry.hit().id())) {
          page.add(entry.under(SortKey.LAST));
        }
      }
    }
    return SortedHit.upTo(count, page);
  }

  private List<SortedHit<H>> findPinned() {
    List<SortKey> unused = Collections.nCopies(innerKeyCount, SortKey.LAST);
    List<SortedHit<H>> found = new ArrayList<>();
    for (Map.Entry<Integer, H> pin : source.pinned().entrySet()) {
      found.add(SortedHit.of(new SortKey(pin.getKey(), false), unused, pin.getValue()));
      ids.add(pin.getValue().id());
    }
    return found;
  }
}
