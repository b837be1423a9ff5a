package tessera.store.write.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.BatchShare;
import tessera.index.listing.SplitBatch;
import tessera.store.manifest.Manifest;
import tessera.store.round.Builders;
import tessera.store.round.LinesAhead;
import tessera.store.write.WriteRequest;

/**
 * Sends batches to their builders while they are still queued. The primary's link and the builders'
 * parsers would otherwise stand idle while a round is built and committed.
 */
final class AheadSender {
  /** Smaller shares are not worth a message each. */
  private static final long LEAST_SHARE_BYTES = 8 << 10;

  /** For one builder. Once analysed, they take several times as much of its heap. */
  private static final long MOST_BYTES = 4 << 20;

  private static final int KEPT_ROUNDS = 4;

  private final Builders builders;
  private final Map<WriteRequest, RoundEntry> sent = new HashMap<>();
  private final long[] sentBytes;

  AheadSender(Builders builders) {
    this.builders = builders;
    sentBytes = new long[builders.all().size()];
  }

  static boolean isWorthAMessage(SplitBatch split) {
    return split.sizeBytes() >= LEAST_SHARE_BYTES * split.shares().size();
  }

  /**
   * Sends each builder one message, with those of these that are unsent and that there is room for.
   */
  void send(
      List<WriteRequest> queued, Function<WriteRequest, RoundEntry> newEntry, Manifest staged) {
    Map<Integer, List<LinesAhead>> byPartition = new TreeMap<>();
    for (WriteRequest request : queued) {
      SplitBatch split = request.batch().split;
      if (split == null || sent.containsKey(request) || !hasRoomFor(split)) {
        continue;
      }
      RoundEntry entry = newEntry.apply(request);
      sent.put(request, entry);
      for (BatchShare share : split.shares()) {
        sentBytes[share.partition()] += share.ndjson().length;
        byPartition
            .computeIfAbsent(share.partition(), _ -> new ArrayList<>())
            .add(
                new LinesAhead(staged.id().epoch(), entry.id, staged.round() + KEPT_ROUNDS, share));
      }
    }
    byPartition.forEach((partition, lines) -> builders.all().get(partition).sendAhead(lines));
  }

  private boolean hasRoomFor(SplitBatch split) {
    return split.shares().stream()
        .allMatch(share -> sentBytes[share.partition()] + share.ndjson().length <= MOST_BYTES);
  }

  /** The entry of a request that is leaving the queue, if it was sent. */
  @Nullable RoundEntry remove(WriteRequest request) {
    RoundEntry entry = sent.remove(request);
    if (entry != null) {
      entry.shares().forEach(share -> sentBytes[share.partition()] -= share.ndjson().length);
    }
    return entry;
  }

  void clear() {
    sent.clear();
    Arrays.fill(sentBytes, 0);
  }
}
