package tessera.store.write.round;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import tessera.store.keys.IdempotencyKey;
import tessera.store.write.Batch;

/**
 * What the batches that wait for a later round name. No later batch may pass one with which it
 * shares a listing or a key, or the older request could undo the newer. Ids are compared by their
 * hashes, so now and then a batch waits needlessly.
 */
final class HeldBatches {
  private final Set<Integer> idHashes = new HashSet<>();
  private final Set<IdempotencyKey> keys = new HashSet<>();

  void add(Batch batch) {
    idHashesOf(batch).forEach(idHashes::add);
    if (batch.key != null) {
      keys.add(batch.key);
    }
  }

  /** Whether a batch that came after all these must wait too. */
  boolean block(Batch later) {
    return (later.key != null && keys.contains(later.key))
        || (!idHashes.isEmpty() && idHashesOf(later).anyMatch(idHashes::contains));
  }

  private static IntStream idHashesOf(Batch batch) {
    return batch.split == null ? IntStream.empty() : IntStream.of(batch.split.idHashes());
  }
}
