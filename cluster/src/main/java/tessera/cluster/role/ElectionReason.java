package tessera.cluster.role;

import java.util.List;
import tessera.cluster.group.Member;

/**
 * On what grounds a node claims an epoch.
 *
 * @param forced whether an operator has told it to go on without evidence
 * @param inDoubt whether its last claim has found evidence that may lack a write
 * @param present the nodes that have just answered a poll. Without evidence, any of them may have
 *     the best log.
 */
public record ElectionReason(boolean forced, boolean inDoubt, List<Member> present) {
  public ElectionReason(boolean forced, List<Member> present) {
    this(forced, false, present);
  }
}
