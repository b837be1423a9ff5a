package tessera.cluster.group;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/**
 * Each group's record, and the registry of all the cluster's nodes. Called on the loop, and never
 * blocks it. Each callback runs there exactly once: within about a second, or for the record within
 * several if earlier calls ran out of time.
 */
public interface Coordinator {
  /** A record, and the version by which the coordinator knows it. */
  record Versioned(ClusterRecord record, int version) {}

  /** The latest run of a node, and how long ago the coordinators last heard from it. */
  record Sighting(Member member, Duration age) {}

  /** One server of the ensemble. It is {@code up} if it answers, and is part of a quorum. */
  record Server(String address, boolean up) {}

  /**
   * Reads a group's record as of some moment during the call. Empty if that failed, or before
   * {@code init}. The record of a group that orders writes is found whatever the cluster id and the
   * count of partitions, so it may be another cluster's.
   */
  void read(long clusterId, GroupId group, Consumer<Optional<Versioned>> done);

  /** Reads the record of the group that orders writes, in whichever cluster it now serves. */
  default void read(Consumer<Optional<Versioned>> done) {
    read(0, GroupId.SOLE, done);
  }

  /** As {@link #read}, but cheap enough for every node at once, and perhaps out of date. */
  default void glance(long clusterId, GroupId group, Consumer<Optional<Versioned>> done) {
    read(clusterId, group, done);
  }

  /**
   * Replaces the record if it still is the expected one. {@code done} gets the new one if that
   * surely happened. Empty says nothing: the change may have landed, or may land later.
   */
  void compareAndSet(Versioned expected, ClusterRecord next, Consumer<Optional<Versioned>> done);

  /** Writes the first record of a new cluster's partition. False if that may have failed. */
  void create(ClusterRecord first, Consumer<Boolean> done);

  /**
   * Changes the placements in one atomic step, and gives what they then are. Empty if that may have
   * failed. The change may be run several times, on any thread.
   */
  void place(UnaryOperator<Placements> change, Consumer<Optional<Placements>> done);

  /** Notes a record that the primary has committed. False if that may have failed. */
  void noteCommit(long clusterId, LogId committed, Consumer<Boolean> done);

  /** One that was so noted, as a rule the last, or {@link LogId#START}. Empty on failure. */
  void notedCommit(long clusterId, Consumer<Optional<LogId>> done);

  /** Keeps this node in the registry while it runs, in place of any earlier entry with its name. */
  void register(Member self);

  /**
   * The registered nodes, sorted by name; a dead one lingers for some seconds. Empty on failure.
   */
  void members(Consumer<Optional<List<Member>>> done);

  /**
   * Every node that has ever registered and has not been forgotten, but for those with these names.
   * Empty on failure.
   */
  void sightings(Set<String> except, Consumer<Optional<List<Sighting>>> done);

  /** Leaves a node out of the sightings until it registers again. False if that may have failed. */
  void forget(String name, Consumer<Boolean> done);

  /** The ensemble's servers, as they were some seconds ago at most. */
  void servers(Consumer<List<Server>> done);
}
