package tessera.cluster.role;

import java.util.List;
import tessera.cluster.group.Member;

/**
 * On what grounds a node claims an epoch.
 *
 * @param forced whether an operator has told it to go on without evidence
 * @param present the nodes that have just answered a poll. Without evidence, any of them may have
 *     the best log.
 */
public record ElectionReason(boolean forced, List<Member> present) {}
