package tessera.bench.faults;

import java.util.Locale;

/** The part that a server plays when a fault is aimed at it. */
enum Target {
  PRIMARY,
  /** A partition's leader. */
  BUILDER,
  STANDBY,
  /** A plain replica that another takes the log from. */
  RELAY,
  /** A plain replica with no children. */
  REPLICA,
  /** The coordinators' leader, whose loss costs an election. */
  COORDINATOR,
  /** For faults that are aimed at no one server. */
  CLUSTER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
