package tessera.cluster.role;

import java.util.List;
import tessera.cluster.api.Role;
import tessera.cluster.env.FileMessage.AskFileList;
import tessera.cluster.env.FileMessage.AskImage;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.LogMessage.Follow;
import tessera.cluster.env.Message;
import tessera.cluster.env.TakeoverMessage.Fence;
import tessera.cluster.group.Member;

/**
 * A role state for a node that cannot do its share. To the protocol it is absent: it takes no
 * records, acknowledges none, relays none and answers no fence, and no rule relies on an absent
 * node. It still passes on writes, lets peers read its files, and tells whoever asks what is wrong.
 */
public interface Inactive extends RoleState {
  /** What is wrong, for an operator. */
  String trouble();

  /** Whether a node that stands aside leaves this message unanswered. */
  static boolean ignores(Message message) {
    return message instanceof Probe
        || message instanceof Follow
        || message instanceof Fence
        || message instanceof AskFileList
        || message instanceof AskImage;
  }

  @Override
  default Role role() {
    return Role.REPLICA;
  }

  @Override
  default List<String> path() {
    return List.of();
  }

  @Override
  default void onMessage(Member from, Message message) {}

  @Override
  default void onNewEpoch() {}
}
