package tessera.cluster.env;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tessera.cluster.env.BackupMessage.BackupBytes;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.HeartbeatMessage.AskLatest;
import tessera.cluster.env.HeartbeatMessage.AskVouch;
import tessera.cluster.env.HeartbeatMessage.Latest;
import tessera.cluster.env.HeartbeatMessage.Vouch;
import tessera.cluster.env.LinkMessage.Ping;
import tessera.cluster.env.LinkMessage.Via;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.RoundMessage.Align;
import tessera.cluster.env.RoundMessage.AskProgress;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.cluster.env.RoundMessage.Propose;
import tessera.cluster.env.RoundMessage.SendAhead;
import tessera.cluster.env.RoundMessage.Standing;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.Agreement;
import tessera.cluster.env.TakeoverMessage.AskAgreement;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.env.WriteMessage.RaiseOffsets;
import tessera.cluster.env.WriteMessage.Reconfigure;
import tessera.cluster.env.WriteMessage.Relay;
import tessera.cluster.env.WriteMessage.Settle;

/**
 * All that nodes say to each other, in one interface for each topic. An {@code id} or {@code
 * session} is chosen by the node that asks, never reused, and echoed in the reply.
 */
public sealed interface Message
    permits AdminMessage,
        BackupMessage,
        DirectoryMessage,
        FileMessage,
        FollowMessage,
        HeartbeatMessage,
        LinkMessage,
        LogMessage,
        RoundMessage,
        StatusMessage,
        TakeoverMessage,
        WriteMessage {
  /** Each has its own connection, so that small urgent messages never wait behind large ones. */
  enum Channel {
    CONTROL,
    LOG,
    WRITES,
    BULK,
    /** Large pings, which would hold up all behind them on a link that loses large packets. */
    PINGS
  }

  default Channel channel() {
    return switch (this) {
      case Append _ -> Channel.LOG;
      case Forward _, Reconfigure _, Settle _, RaiseOffsets _, Relay _ -> Channel.WRITES;
      case Deliver _, Propose _, SendAhead _, Standing _, Align _ -> Channel.WRITES;
      case AskProgress ask when ask.inOrder() -> Channel.WRITES;
      case Chunk _, BackupBytes _ -> Channel.BULK;
      case Ping ping when ping.isLarge() -> Channel.PINGS;
      case Via(Network.Envelope passed) -> passed.message().channel();
      case FollowMessage.Across across -> across.message().channel();
      default -> Channel.CONTROL;
    };
  }

  /** Whether a node heeds it from another group too. Nothing about a group's own log may. */
  default boolean crossesGroups() {
    return switch (this) {
      case LinkMessage _, DirectoryMessage _, AdminMessage _ -> true;
      case WriteMessage _, RoundMessage _, BackupMessage _ -> true;
      case AskAgreement _, Agreement _, AskNodeReport _, NodeReport _ -> true;
      case FollowMessage.Promote _, FollowMessage.Depose _, FollowMessage.KnownClusters _ -> true;
      case AskVouch _, Vouch _, AskLatest _, Latest _ -> true;
      default -> false;
    };
  }

  /** Every kind of message, by name. The name is what the wire carries, so no two may share one. */
  static List<Class<? extends Message>> kinds() {
    return Stream.of(Message.class.getPermittedSubclasses())
        .flatMap(topic -> Stream.of(topic.getPermittedSubclasses()))
        .sorted(Comparator.comparing(Class::getSimpleName))
        .<Class<? extends Message>>map(kind -> kind.asSubclass(Message.class))
        .toList();
  }
}
