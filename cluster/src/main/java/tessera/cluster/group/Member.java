package tessera.cluster.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tessera.store.id.GroupId;

/**
 * One run of one node.
 *
 * @param incarnation random; renewed at every start, and when the node knowingly loses records
 * @param diskId random; renewed only when the node knowingly loses records
 * @param peer HOST:PORT, where other nodes reach it
 * @param http HOST:PORT, where clients reach it
 * @param place its {@link #group}, which is left out in a cluster of one partition
 */
public record Member(
    String name,
    long incarnation,
    long diskId,
    String peer,
    String http,
    String zone,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GroupId place) {

  public Member {
    place = GroupId.SOLE.equals(place) ? null : place;
  }

  /** A member of a cluster of one partition. */
  public Member(String name, long incarnation, long diskId, String peer, String http, String zone) {
    this(name, incarnation, diskId, peer, http, zone, null);
  }

  public GroupId group() {
    return place == null ? GroupId.SOLE : place;
  }

  /** Whether the two are runs at one address, of which only one can be there to answer. */
  public boolean sharesAddressWith(Member other) {
    return peer.equals(other.peer);
  }

  /**
   * Whether this is the listed run, or a later one with its disk at its address. An empty node or a
   * copy of the disk may have the name too, while the listed run works on behind a cut.
   */
  public boolean continues(Member listed) {
    return name.equals(listed.name)
        && diskId == listed.diskId
        && (!listed.hasAddress() || sharesAddressWith(listed));
  }

  /** A restore lists a disk, and cannot know where its node will listen. */
  boolean hasAddress() {
    return !peer.isEmpty();
  }

  /** The node as it would be after giving up its log. */
  public Member emptied() {
    return new Member(name, ~incarnation, ~diskId, peer, http, zone, place);
  }
}
