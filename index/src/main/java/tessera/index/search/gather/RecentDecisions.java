package tessera.index.search.gather;

import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import tessera.index.search.fuzzy.Census.Question;
import tessera.index.search.request.Order;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;

/**
 * What gatherers have lately told this partition of one query's words, when they asked it again. A
 * partition that has assumed wrongly would do so for every search of the same words, so it assumes
 * these instead. They may be out of date or another query's, which costs a round and changes no
 * answer. See journal/asking-for-less.md.
 */
final class RecentDecisions {
  /**
   * Any thread. A slot holds a hash of the query and the question, whose last bit is the answer.
   */
  private static final SegmentCache.Key<AtomicIntegerArray> KEY = new SegmentCache.Key<>();

  private static final int SLOT_BITS = 18;
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final AtomicIntegerArray slots;
  private final Query query;
  private long ofQuery;

  RecentDecisions(IndexView view, Query query) {
    slots = view.cache().get(KEY, () -> new AtomicIntegerArray(1 << SLOT_BITS));
    this.query = query;
  }

  @Nullable Boolean get(Question question, boolean isOfGroups) {
    long hash = hash(question, isOfGroups);
    int difference = slots.getOpaque(slotOf(hash)) ^ entryOf(hash, false);
    return difference >>> 1 == 0 ? Boolean.valueOf(difference == 1) : null;
  }

  void put(Question question, boolean isOfGroups, boolean answer) {
    long hash = hash(question, isOfGroups);
    slots.setOpaque(slotOf(hash), entryOf(hash, answer));
  }

  private long hash(Question question, boolean isOfGroups) {
    ofQuery = ofQuery == 0 ? query.unfiltered().fingerprint(new Order.ByRank()) : ofQuery;
    long hash = (ofQuery + question.kind().name().hashCode()) * MULTIPLIER;
    hash = (hash + question.subject().hashCode()) * MULTIPLIER;
    return (hash + 2L * question.atLeast() + (isOfGroups ? 1 : 0)) * MULTIPLIER;
  }

  private static int slotOf(long hash) {
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }

  private static int entryOf(long hash, boolean answer) {
    return ((int) hash << 1) | (answer ? 1 : 0);
  }
}
