package tessera.store.write.copy;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.env.DiskFullException;
import tessera.store.id.Lineage;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.round.Builders;
import tessera.store.write.round.RoundLog;

/** Logs the changes of a cluster's role, in the group that orders its writes. */
public final class TurnLog {
  private static final Logger LOG = LoggerFactory.getLogger(TurnLog.class);

  /** What it needs of its writer. */
  public interface Writer {
    boolean isServing();

    /** Ends what would take long, and says whether all else that it took has been committed. */
    boolean drain();

    /** A change of role has been logged. */
    void onTurn();
  }

  private final LogTail tail;
  private final Builders builders;
  private final @Nullable RoundLog rounds;
  private final Writer writer;

  TurnLog(LogTail tail, Builders builders, @Nullable RoundLog rounds, Writer writer) {
    this.tail = tail;
    this.builders = builders;
    this.rounds = rounds;
    this.writer = writer;
  }

  boolean isAtWork() {
    return writer.isServing() && tail.isSound();
  }

  /** Whether the last change of role is committed, so that it may be built on. */
  boolean isSettled() {
    return isAtWork() && tail.staged().lineage().equals(tail.committed().lineage());
  }

  /** In a cluster that takes no writes. */
  boolean mayLog() {
    return builders.obstacle().isEmpty();
  }

  /** The same in one that holds its writes back for this. */
  boolean drain() {
    return writer.drain() && mayLog();
  }

  /** Does nothing, and gives false, if the disk is full. */
  boolean log(Lineage next) {
    try {
      tail.append(rounds == null ? new Edit.Turn(next) : rounds.turn(next), List.of());
    } catch (DiskFullException evenWithBallast) {
      return false;
    }
    LOG.info(
        "This cluster is {} in timeline {}, at seq {}",
        next.role().name().toLowerCase(Locale.ROOT),
        next.timeline(),
        tail.staged().seq());
    writer.onTurn();
    return true;
  }
}
