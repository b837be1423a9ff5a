package tessera.store.write;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntHashSet;
import tessera.store.keys.IdempotencyKey;

/**
 * What the batches that wait for a later round name. No later batch may pass one with which it
 * shares a listing or a key, or the older request could undo the newer. Ids are compared by their
 * hashes, so now and then a batch waits needlessly.
 */
final class HeldBatches {
  private final IntHashSet idHashes = new IntHashSet();
  private final Set<IdempotencyKey> keys = new HashSet<>();

  void add(Batch batch) {
    idHashes.addAll(idHashesOf(batch));
    if (batch.key != null) {
      keys.add(batch.key);
    }
  }

  /** Whether a batch that came after all these must wait too. */
  boolean block(Batch later) {
    return (later.key != null && keys.contains(later.key))
        || (!idHashes.isEmpty() && IntStream.of(idHashesOf(later)).anyMatch(idHashes::contains));
  }

  private static int[] idHashesOf(Batch batch) {
    return batch.split == null ? new int[0] : batch.split.idHashes();
  }
}
