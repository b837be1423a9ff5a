package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.Candidates;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.ShownHits;
import tessera.index.search.request.SortKey;

/**
 * The pinned listings that pass the filters, in the order asked, then the candidates that fill
 * slots, and then all the other hits.
 */
final class PinnedSequence<H extends Ranked> implements HitSequence<H> {
  private final HitSequence<H> inner;
  private final SearchRequest request;
  private final HitSource<H> source;
  private final @Nullable ShownHits holders;
  private final Set<BytesRef> ids = new HashSet<>();
  private @Nullable List<SortedHit<H>> pinned;

  /**
   * @param holders if the pages have passed all slots, the only hits that may still fill one. Any
   *     other would be moved behind the cursor.
   */
  PinnedSequence(
      HitSequence<H> inner,
      SearchRequest request,
      HitSource<H> source,
      @Nullable ShownHits holders) {
    this.holders = holders;
    this.inner = inner;
    this.request = request;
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
    List<SortedHit<H>> found = new ArrayList<>();
    if (request.pins.isPresent()) {
      source.pinned().forEach((number, hit) -> add(number, hit, found));
    }
    int number = request.pins.map(pins -> pins.ids().size()).orElse(0);
    List<Candidates> lists = request.relevance.map(own -> own.candidates).orElse(List.of());
    for (int list = 0; list < lists.size(); list++) {
      int slots = lists.get(list).positions().size();
      if (slots > 0) {
        fill(source.candidates(list), number, number + slots, found);
      }
      number += slots;
    }
    return found;
  }

  /** It passes over those that {@code distinct} might leave out, which would waste their slots. */
  private void fill(List<SortedHit<H>> offered, int from, int to, List<SortedHit<H>> found) {
    Set<BytesRef> shown = new HashSet<>();
    List<SortedHit<H>> earlier = List.copyOf(found);
    for (int i = 0; i < earlier.size(); i++) {
      shown.addAll(valuesOf(earlier, i));
    }
    for (int i = 0, number = from; i < offered.size() && number < to; i++) {
      H hit = offered.get(i).hit();
      List<BytesRef> values = valuesOf(offered, i);
      boolean mayHold = holders == null || holders.indexOf(hit.id()) >= 0;
      if (mayHold && !ids.contains(hit.id()) && Collections.disjoint(shown, values)) {
        shown.addAll(values);
        add(number++, hit, found);
      }
    }
  }

  private List<BytesRef> valuesOf(List<SortedHit<H>> hits, int index) {
    return request.distinct.isEmpty() ? List.of() : source.valuesOf(hits, index);
  }

  private void add(int number, H hit, List<SortedHit<H>> found) {
    int innerKeyCount = request.sort.size() + (request.relevance.isPresent() ? 1 : 0);
    List<SortKey> unused = Collections.nCopies(innerKeyCount, SortKey.LAST);
    found.add(SortedHit.of(new SortKey(number, false), unused, hit));
    ids.add(hit.id());
  }
}
