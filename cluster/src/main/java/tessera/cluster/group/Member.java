package tessera.cluster.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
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
 * @param locks names for what this run holds and no other can at the same time, such as a port of
 *     one machine. An earlier release drops them, so members are equal without them.
 */
public record Member(
    String name,
    long incarnation,
    long diskId,
    String peer,
    String http,
    String zone,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GroupId place,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> locks) {

  public Member {
    place = GroupId.SOLE.equals(place) ? null : place;
  }

  /** A member whose locks are not known. */
  public Member(
      String name,
      long incarnation,
      long diskId,
      String peer,
      String http,
      String zone,
      @Nullable GroupId place) {
    this(name, incarnation, diskId, peer, http, zone, place, null);
  }

  /** A member of a cluster of one partition. */
  public Member(String name, long incarnation, long diskId, String peer, String http, String zone) {
    this(name, incarnation, diskId, peer, http, zone, null);
  }

  public GroupId group() {
    return place == null ? GroupId.SOLE : place;
  }

  /**
   * This run of that cluster as another cluster knows it: by a name that none of its own can have.
   */
  public Member foreign(long clusterId) {
    return named(clusterId + "/" + name);
  }

  public boolean isForeign() {
    return name.indexOf('/') >= 0;
  }

  /** Of a {@link #foreign} member. */
  public long foreignClusterId() {
    return Long.parseLong(name, 0, name.indexOf('/'), 10);
  }

  /** As its own cluster knows it. */
  public Member atHome() {
    return named(name.substring(name.indexOf('/') + 1));
  }

  private Member named(String other) {
    return new Member(other, incarnation, diskId, peer, http, zone, place, locks);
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

  /**
   * Whether it {@link #continues} the listed run, and that run cannot be at work elsewhere. An
   * address does not show that, since a host name can be moved to a copy. A lock that both have
   * held does.
   */
  public boolean speaksFor(Member listed) {
    return continues(listed)
        && (locks == null || listed.locks == null || !Collections.disjoint(locks, listed.locks));
  }

  /**
   * Whether it holds all that the listed run held, with whatever disk. No other run that {@link
   * #speaksFor} that one can then be at work.
   */
  public boolean holdsEveryLockOf(Member listed) {
    return name.equals(listed.name)
        && sharesAddressWith(listed)
        && locks != null
        && locks.equals(listed.locks);
  }

  /** The upper half of an incarnation lasts as long as its process. */
  public boolean sharesProcessWith(Member other) {
    return name.equals(other.name)
        && sharesAddressWith(other)
        && (incarnation ^ other.incarnation) >>> Integer.SIZE == 0;
  }

  /** Another incarnation for this process. */
  public long nextIncarnation(long random) {
    return incarnation ^ Math.max(1, random >>> Integer.SIZE);
  }

  Member withoutLocks() {
    return new Member(name, incarnation, diskId, peer, http, zone, place);
  }

  /** A restore lists a disk, and cannot know where its node will listen. */
  boolean hasAddress() {
    return !peer.isEmpty();
  }

  /** The node as it would be after giving up its log. */
  public Member emptied() {
    return new Member(name, ~incarnation, ~diskId, peer, http, zone, place, locks);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Member that
        && incarnation == that.incarnation
        && diskId == that.diskId
        && name.equals(that.name)
        && peer.equals(that.peer)
        && http.equals(that.http)
        && zone.equals(that.zone)
        && Objects.equals(place, that.place);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Long.hashCode(incarnation);
  }
}
