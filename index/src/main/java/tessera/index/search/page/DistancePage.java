package tessera.index.search.page;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.TopHits;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Order;
import tessera.index.search.request.Ring;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.LiveSegment;

/** A page in order of distance from the centre of a ring that holds every match. */
record DistancePage(Order.ByValue order, Ring around, int limit, Collectors collectors) {
  /** So few candidates are read in less time than it takes to plan for a smaller ring. */
  private static final int FEW_CANDIDATES = 8_192;

  private static final int FIRST_WIDTH_METRES = 1_000;
  private static final int GROWTH = 4;

  /** Where matches may be many, it first tries a small circle, and then ever larger ones. */
  List<Hit> collect(MatchSet matches, @Nullable SearchAfter after) {
    if (!order.descending() && candidateCount(matches) > FEW_CANDIDATES) {
      long from = after == null ? 0 : Math.clamp(after.key(), 0, Ring.MAX_METRES);
      for (long width = FIRST_WIDTH_METRES;
          2 * (from + width) < around.maxMetres;
          width *= GROWTH) {
        List<Hit> hits = readAll(matches.and(order.between(from, from + width)), after);
        if (hits.size() == limit) {
          return hits;
        }
      }
    }
    return readAll(matches, after);
  }

  private static long candidateCount(MatchSet matches) {
    return matches.tiers().all().stream()
        .mapToLong(part -> part.isComplete() ? part.knownCount() : part.plan.lead().size())
        .sum();
  }

  private List<Hit> readAll(MatchSet matches, @Nullable SearchAfter after) {
    TopHits best = new TopHits(limit);
    matches.tiers().all().forEach(part -> offer(part, after, best));
    return best.drain();
  }

  private void offer(Matches part, @Nullable SearchAfter after, TopHits best) {
    DocBatch batch = collectors.batch;
    LiveSegment live = part.plan.live();
    Hit mark = after == null ? null : Hit.markOf(after, live);
    Ring open = stillOpen(after, best);
    for (int next = part.plan.start(); next < part.plan.end(); ) {
      next = part.read(next, part.plan.end(), DocBatch.CAPACITY, batch);
      live.numbers(order.field()).gather(batch.docs, batch.count, collectors.values, 0);
      for (int i = 0; i < batch.count; i++) {
        long point = collectors.values[i];
        if (!open.contains(point)) {
          continue;
        }
        Hit hit = new Hit(order.flipped(around.metresTo(point)), false, live, batch.docs[i]);
        long worst = best.worstKey();
        if (mark == null || hit.compareTo(mark) > 0) {
          best.offer(hit);
        }
        open = best.worstKey() == worst ? open : stillOpen(after, best);
      }
    }
  }

  /** Where a listing must be to get on the page. */
  private Ring stillOpen(@Nullable SearchAfter after, TopHits best) {
    long first = order.flipped(after == null ? Long.MIN_VALUE : after.key());
    long last = order.flipped(best.worstKey());
    return new Ring(around.centre, Math.min(first, last), Math.max(first, last));
  }
}
