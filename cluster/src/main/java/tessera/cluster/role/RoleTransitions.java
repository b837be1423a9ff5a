package tessera.cluster.role;

import java.util.List;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.store.checkpoint.Image;

/**
 * What a role state may ask of its node. A change of role state closes the one that asked for it.
 */
public interface RoleTransitions {
  /** Becomes a candidate of the epoch after this record's. */
  void claim(Versioned record, ElectionReason electionReason);

  /** Becomes the primary of a claimed epoch, with these nodes as its first choice of standbys. */
  void lead(Versioned claim, List<Member> recruits);

  /** Becomes a replica. */
  void stepDown(String reason);

  /** The store's commit point has moved, or states that were closing are open again. */
  void committed();

  /** Replaces the store's log with an image, as a new incarnation. */
  void install(Image image);

  /** Nothing is known to be damaged any more. Becomes a replica, unless recovery finds more. */
  void repaired();

  /**
   * Starts again with an empty log, as a new incarnation and a replica. The old log is deleted
   * unless {@link LogFallback} keeps it.
   */
  void startOver(String reason);

  /** Goes back to the log that its {@link LogFallback} has kept, as a new incarnation. */
  void fallBack();
}
