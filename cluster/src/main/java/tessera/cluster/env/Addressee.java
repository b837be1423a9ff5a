package tessera.cluster.env;

import tessera.cluster.group.Member;
import tessera.store.id.GroupId;

/**
 * The node that a sender means to reach. Any run of it will do, since an answer is how the sender
 * hears of a restart.
 *
 * @param peer the address that it advertises, which tells it from a copy with its name
 */
public record Addressee(String name, String peer, GroupId group) {
  public static Addressee of(Member member) {
    return new Addressee(member.name(), member.peer(), member.group());
  }

  @Override
  public String toString() {
    return name + " at " + peer + (group.isPartitioned() ? " in " + group : "");
  }
}
