package tessera.store.write.queue;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.store.config.ConfigChange;
import tessera.store.config.SizeLimits;
import tessera.store.keys.IdempotencyKey;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteRequest;
import tessera.store.write.bulk.BulkTask;

/**
 * The one order of an epoch's writes, of every kind. It is what keeps an old request from undoing a
 * newer one.
 *
 * <p>A write joins at the end, and only when its client has just been seen waiting. It is logged
 * only from the front, and one turn runs at a time. So whatever a client sends after it has given a
 * write up comes later in the log. A write that leaves the queue without being logged has lost its
 * place, and must have its client seen again to get another.
 */
public final class WriteQueue {
  private static final int USUAL_MAX_LINES = 100_000;

  public sealed interface Entry {}

  /** A batch that may share a flush with its neighbours. */
  public record Plain(WriteRequest request) implements Entry {}

  /** A batch with a filter. */
  public record Bulk(BulkTask task) implements Entry {}

  /** A batch that was parsed for a schema which the log has since left. */
  public record Outdated(WriteRequest request) implements Entry {}

  public record Configure(
      ConfigChange change, @Nullable IdempotencyKey key, Consumer<WriteOutcome> done)
      implements Entry {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final long maxBytes;
  private final long maxLines;
  private int plainCount;
  private long plainLines;
  private long plainBytes;

  public WriteQueue(int partitions) {
    maxBytes = SizeLimits.unansweredBytesOnPrimary(partitions);
    maxLines = USUAL_MAX_LINES * maxBytes / SizeLimits.UNANSWERED_BATCH_BYTES;
  }

  public void add(Entry entry) {
    entries.addLast(entry);
    count(entry, 1);
  }

  /** Gives an entry its place back. Only during the turn that took it. */
  public void putBack(Entry entry) {
    entries.addFirst(entry);
    count(entry, 1);
  }

  public @Nullable Entry first() {
    return entries.peekFirst();
  }

  public void removeFirst() {
    count(entries.removeFirst(), -1);
  }

  /** Empties it, and passes on each entry in order. One that is added again keeps its place. */
  public void drain(Consumer<Entry> taker) {
    List<Entry> all = List.copyOf(entries);
    all.forEach(_ -> removeFirst());
    all.forEach(taker);
  }

  /**
   * Notes a change of the schema. A batch that is only a refusal has had its turn, and stays so.
   */
  public void outdate() {
    drain(
        entry ->
            add(
                entry instanceof Plain(WriteRequest request) && request.batch().refusal == null
                    ? new Outdated(request)
                    : entry));
  }

  public <T extends Entry> List<T> all(Class<T> kind) {
    return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public boolean isFull() {
    return plainLines >= maxLines || plainBytes >= maxBytes;
  }

  public boolean isAllPlain() {
    return plainCount == entries.size();
  }

  public long plainLines() {
    return plainLines;
  }

  private void count(Entry entry, int sign) {
    if (entry instanceof Plain(WriteRequest request)) {
      plainCount += sign;
      plainLines += (long) sign * request.batch().lineCount();
      plainBytes += (long) sign * request.batch().sizeBytes;
    }
  }
}
