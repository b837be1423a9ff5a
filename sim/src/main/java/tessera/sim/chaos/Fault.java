package tessera.sim.chaos;

import java.util.Locale;

/** The kinds of thing that a {@link Storm} does. */
enum Fault {
  KILL,
  /** The node leaves the group, as on SIGTERM, and is then killed. */
  STOP,
  POWER_CUT,
  /** The power fails in the middle of some later write, sync or rename, perhaps of recovery. */
  POWER_CUT_AT_OPERATION,
  /** Several machines lose power at once, often all. */
  BLACKOUT,
  PAUSE,
  /** A pause that the monotonic clock misses. */
  SUSPEND,
  CLOCK_JUMP,
  /** One kind of job, such as syncing, makes no progress. */
  STALL,
  SLOW_JOBS,
  /** Other processes hold a machine's cores, or its own work does. */
  SCARCE_CPU,
  /** A flush waits, and no work is done on it. */
  HUNG_FLUSH,
  /** Of one machine, or of all the others of its group. */
  SLOW_SYNCS,
  /** A flush or a draft takes long, as for a large batch, perhaps just as the schema changes. */
  BUSY_WRITER,
  FAILED_SYNC,
  FULL_DISK,
  EMPTY_DISK,
  OLD_DISK,
  /** A group loses power, and as many of its disks as may come back old or empty. */
  OLD_GROUP,
  FLIPPED_BYTE,
  /** One node's checkpoint is damaged, and a file of a running peer that has yet to find that. */
  DAMAGE_ON_TWO,
  /** One segment or run of keys has a byte flipped on several nodes, but once at most on each. */
  ROTTEN_FILE,
  ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Two nodes cannot talk, perhaps only one way or on one channel, while both reach all others. */
  BROKEN_LINK,
  /** Such a link keeps coming back for a moment. */
  FLAPPING_LINK,
  /** As with a wrong MTU, to or from one node, or on one link. */
  LARGE_PACKETS_LOST,
  /** One kind of message, to or from one node, is lost or held. */
  CENSORSHIP,
  SLOW_LINK,
  /** A whole zone is far from the others. */
  FAR_ZONE,
  LOSS,
  REORDERING,
  FALSE_DISCONNECT,
  /** The names of two nodes lead to each other's machines, for one node or for all. */
  SWAPPED_ADDRESSES,
  COORDINATOR_DOWN,
  COORDINATOR_CUT_OFF,
  /** Calls fail, land late or land without an answer. */
  COORDINATOR_UNRELIABLE,
  HANDOVER,
  /** An operator sets other limits. */
  NEW_LIMITS,
  /** An operator adds a field that clients have been writing all along. */
  NEW_FIELD,
  /** An operator changes a field, the analysis or a codebook, or gives up such a change. */
  REINDEX,
  /** An operator sets other synonyms. */
  NEW_SYNONYMS;

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
