package tessera.cluster.env;

import java.util.List;
import tessera.cluster.group.Member;

/** Finding the leaders and the members of the other groups. */
public sealed interface DirectoryMessage extends Message {
  /** Any node of any group answers at once. Both envelopes name their senders' leaders. */
  record AskLeader() implements DirectoryMessage {}

  record LeaderReply() implements DirectoryMessage {}

  /** From a node that has not been able to read the registry since it started. */
  record AskMembers() implements DirectoryMessage {}

  record Members(List<Member> ofAllGroups) implements DirectoryMessage {}
}
