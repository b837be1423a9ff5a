package tessera.cluster.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tessera.cluster.env.LocalNode;
import tessera.store.part.Blob;

/**
 * Deletes the files that were copied ahead from one parent, for a merge or a batch that the primary
 * has since given up. Nothing tells of that but the end of the offer. A file that is deleted by
 * mistake is fetched again when its record comes.
 */
final class UnusedBlobCleaner {
  /** How far behind the end of its offer a record may come, beyond this node's lag. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private final LocalNode self;
  private final Map<Blob, Long> offeredAt = new HashMap<>();

  UnusedBlobCleaner(LocalNode self) {
    this.self = self;
  }

  /**
   * Call it at each probe reply.
   *
   * @param wanted the offers, and what the records need that have come
   * @param lagNanos how far this node is behind, or {@link Long#MAX_VALUE} if records are waiting
   */
  void review(List<Blob> wanted, long lagNanos) {

    wanted.forEach(blob -> offeredAt.put(blob, self.now()));
    if (self.store().disk().isShort()) {
      // The records that would show what is still needed may be waiting for this very room.
      offeredAt.keySet().retainAll(wanted);
      self.store().images().dropSparesOtherThan(wanted);
      return;
    }
    Set<Blob> ended =
        offeredAt.entrySet().stream()
            .filter(offer -> self.now() - offer.getValue() - GRACE.toNanos() > lagNanos)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    offeredAt.keySet().removeAll(ended);
    ended.forEach(self.store().blobs()::dropIfSpare);
  }
}
