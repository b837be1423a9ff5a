package tessera.cluster.env;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.round.RoundsEnd;

/** Changing who leads a group, and who stands by. */
public sealed interface TakeoverMessage extends Message {
  /** A log's last record, and the position after which its records can be read. */
  record LogEnd(LogId last, LogPosition retainedAfter) {
    public static final LogEnd NONE = new LogEnd(LogId.START, LogPosition.START);

    /** Of two that end alike, the one that reaches further back can bring more nodes level. */
    public static final Comparator<LogEnd> WORST_FIRST =
        Comparator.comparing(LogEnd::last)
            .thenComparing(LogEnd::retainedAfter, Comparator.reverseOrder());
  }

  /** A candidate asks a node to ignore older epochs, and to say where its log ends. */
  record Fence(Roster claim) implements TakeoverMessage {}

  /** In a partition it passes on what the node has promised to the primary's group. */
  record Fenced(LogEnd log, @Nullable Epoch oldestPrimary) implements TakeoverMessage {}

  /**
   * Whether the sender's group may go on from its log.
   *
   * @param claimed a partition takes no more rounds from the primaries before this epoch
   * @param unforced set if the asker's group has evidence of its own, and gives nothing up
   */
  record AskAgreement(long id, RoundsEnd end, Epoch claimed, @Nullable Boolean unforced)
      implements TakeoverMessage {}

  /** A partition's node says where its log ends, and the asker judges. */
  record Agreement(long id, boolean agrees, @Nullable RoundsEnd end) implements TakeoverMessage {}

  /** The primary wants the receiver as its direct child, to have it as a standby. */
  record Invite(Roster roster) implements TakeoverMessage {}

  /** Asks the primary to hand over to this standby. */
  record HandOver(Member successor) implements TakeoverMessage {}

  /** The primary has stopped writing, and asks the receiver to take over. */
  @JsonTypeName("Succeed")
  record TakeOver() implements TakeoverMessage {}

  /** The sender is about to stop, and would rather be neither primary nor standby. */
  record Leaving() implements TakeoverMessage {}
}
