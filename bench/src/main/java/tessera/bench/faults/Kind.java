package tessera.bench.faults;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The faults that can be played. */
enum Kind {
  NONE,
  KILL,
  PAUSE,
  PARTITION,
  ONE_WAY,
  FIREWALL,
  SLOW_LINK,
  WIPE,
  OLD_DISK,
  TWO_NODES,
  ZONE,
  ROW,
  FLIP,
  FLIP_AT_REST,
  FULL_DISK,
  CLOCK_JUMP,
  DURING_TAKEOVER,
  DURING_COPY,
  DURING_EXPORT,
  HANDOVER,
  ALL_KILLED,
  COORDINATORS_DOWN,
  LONG_PAUSE;

  /** Plays the fault until the cluster is whole again, and returns the evidence that it bit. */
  String play(Scene scene) throws IOException, InterruptedException {
    return switch (this) {
      case NONE -> ProcessFaults.none(scene);
      case KILL -> ProcessFaults.kill(scene);
      case PAUSE -> ProcessFaults.pause(scene);
      case PARTITION -> LinkFaults.partition(scene);
      case ONE_WAY -> LinkFaults.oneWay(scene);
      case FIREWALL -> LinkFaults.firewall(scene);
      case SLOW_LINK -> LinkFaults.slowLink(scene);
      case WIPE -> DiskFaults.wipe(scene);
      case OLD_DISK -> DiskFaults.oldDisk(scene);
      case TWO_NODES -> Outages.twoNodes(scene);
      case ZONE -> Outages.zone(scene);
      case ROW -> Outages.row(scene);
      case FLIP -> DiskFaults.flip(scene);
      case FLIP_AT_REST -> DiskFaults.flipAtRest(scene);
      case FULL_DISK -> DiskFaults.fullDisk(scene);
      case CLOCK_JUMP -> ProcessFaults.clockJump(scene);
      case DURING_TAKEOVER -> TimedFaults.duringTakeover(scene);
      case DURING_COPY -> TimedFaults.duringCopy(scene);
      case DURING_EXPORT -> TimedFaults.duringExport(scene);
      case HANDOVER -> ProcessFaults.handover(scene);
      case ALL_KILLED -> ProcessFaults.allKilled(scene);
      case COORDINATORS_DOWN -> ProcessFaults.coordinatorsDown(scene);
      case LONG_PAUSE -> ProcessFaults.longPause(scene);
    };
  }

  List<Target> targets() {
    List<Target> nodes = List.of(Target.PRIMARY, Target.STANDBY, Target.RELAY, Target.REPLICA);
    return switch (this) {
      case NONE, ROW, HANDOVER, ALL_KILLED, COORDINATORS_DOWN -> List.of(Target.CLUSTER);
      case KILL, PAUSE, PARTITION, ONE_WAY, FIREWALL, WIPE, OLD_DISK ->
          Stream.of(Target.values()).filter(target -> target != Target.CLUSTER).toList();
      case TWO_NODES -> List.of(Target.PRIMARY, Target.STANDBY);
      case ZONE -> List.of(Target.PRIMARY, Target.STANDBY, Target.COORDINATOR);
      // A coordinator holds no exports, and reads its files only as it starts.
      case FLIP, DURING_EXPORT, LONG_PAUSE -> nodes;
      default ->
          List.of(Target.PRIMARY, Target.STANDBY, Target.RELAY, Target.REPLICA, Target.COORDINATOR);
    };
  }

  /** The other scripts take every node for one of the primary's group. */
  boolean suits(int partitions) {
    return partitions == 1
        ? this != ROW
        : targets().contains(Target.BUILDER) || targets().contains(Target.CLUSTER);
  }

  boolean needs(Means means) {
    return switch (means) {
      case LINKS -> List.of(PARTITION, ONE_WAY, FIREWALL, SLOW_LINK).contains(this);
      case DISKS -> this == FULL_DISK;
      case CLOCKS -> this == CLOCK_JUMP;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
