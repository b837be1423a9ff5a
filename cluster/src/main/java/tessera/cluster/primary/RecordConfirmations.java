package tessera.cluster.primary;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import tessera.cluster.group.Roster;
import tessera.cluster.role.NodeContext;
import tessera.store.id.Epoch;

/**
 * Puts a primary's questions to the coordinators while too few standbys answer them, so that reads
 * go on. Every takeover begins by changing the record. So if a quorum's read still names this
 * primary, nobody had taken over when the read was sent.
 */
final class RecordConfirmations {
  /** Each read opens a session on every coordinator. A child leaves a vouch that is 600 ms old. */
  private static final Duration BETWEEN_READS = Duration.ofMillis(200);

  /** While a {@code fresh} read waits. */
  private static final Duration BETWEEN_AWAITED_READS = Duration.ofMillis(20);

  private final NodeContext context;
  private final Epoch epoch;
  private final LongConsumer confirmed;
  private List<Long> unasked = new ArrayList<>();
  private boolean reading;
  private long readAt = -BETWEEN_READS.toNanos();

  /** {@code confirmed} takes the id of each question that the record has answered. */
  RecordConfirmations(NodeContext context, Epoch epoch, LongConsumer confirmed) {
    this.context = context;
    this.epoch = epoch;
    this.confirmed = confirmed;
  }

  /** A question that comes while a read is out waits for the next. */
  void ask(long id) {
    unasked.add(id);
    readIfDue();
  }

  private void readIfDue() {
    Duration gap = context.latest().hasCallers() ? BETWEEN_AWAITED_READS : BETWEEN_READS;
    if (reading || unasked.isEmpty() || !context.self().passed(gap, readAt)) {
      return;
    }
    readAt = context.self().now();
    List<Long> asked = unasked;
    unasked = new ArrayList<>();
    reading = true;
    context
        .coordination()
        .read(
            read -> {
              reading = false;
              if (read.isPresent() && namesThisPrimary(read.get().record().roster())) {
                asked.forEach(confirmed::accept);
              }
              readIfDue();
            });
  }

  private boolean namesThisPrimary(Roster roster) {
    return roster.epoch().equals(epoch)
        && roster.primary().equals(Optional.of(context.self().member()));
  }
}
